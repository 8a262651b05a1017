package io.stagger.coordinator.metadata;

import io.stagger.coordinator.proto.JobRecord;
import io.stagger.coordinator.proto.StageRecord;
import io.stagger.transport.proto.Manifest;
import io.stagger.transport.proto.PublicationAttempt;
import io.stagger.transport.proto.PublishedOutput;

/**
 * Ends the exports on the workers that have changed a record, and cannot run to their final commit.
 * Such an export either completes, or fails with its record and its renames reverted.
 */
final class RecordedExports {
  private final ClusterState state;
  private final OutputTable outputs;
  private final OutputCatalog catalog;

  RecordedExports(ClusterState state) {
    this.state = state;
    outputs = state.getOutputs();
    catalog = outputs.getCatalog();
  }

  /**
   * Reverts the unfinished renames of {@code export}, which has lost its result and a prepared
   * part. Returns false if an attempt had made the output whole, so that the export completes.
   */
  boolean tryRevertExport(JobRecord export) {
    if (JobStage.getLastStage(export).isFinished()) {
      return false;
    }
    boolean wasRenamed = false;
    for (PublishedOutput output : catalog.listActiveOutputs()) {
      if (output.getAttemptsList().stream()
          .anyMatch(attempt -> OutputTable.isRunning(attempt, export.getId()))) {
        wasRenamed |=
            output.getAttemptsList().stream()
                .anyMatch(
                    attempt -> attempt.getJobId().equals(export.getId()) && attempt.getIsRenamed());
        if (output.hasFallback()) {
          catalog.putOutput(revertRecord(output, export.getId()));
        }
      }
    }
    if (wasRenamed) {
      finishStage(export);
    }
    return !wasRenamed;
  }

  private static PublishedOutput revertRecord(PublishedOutput output, String jobId) {
    PublishedOutput.Builder reverted = output.getFallback().toBuilder();
    for (PublicationAttempt attempt : output.getAttemptsList()) {
      reverted.addAttempts(
          attempt.getJobId().equals(jobId) && attempt.getGeneration() > reverted.getGeneration()
              ? attempt.toBuilder().setIsConfirmed(false).setIsReverted(true).build()
              : attempt);
    }
    return reverted.build();
  }

  /**
   * The lost history may have completed a running export, so it can no longer be reverted, and may
   * have recorded an attempt that is only registered here.
   */
  void recordRestore() {
    for (PublishedOutput output : catalog.listActiveOutputs()) {
      catalog.putOutput(
          OutputTable.updateAttempts(
                  output,
                  attempt -> attempt.getIsConfirmed() ? attempt : OutputTable.markEnded(attempt))
              .clearFallback()
              .build());
    }
  }

  /** Completes the restored exports whose paths have a later state from the lost history. */
  void finishSupersededExports() {
    for (PublishedOutput output : catalog.listActiveOutputs()) {
      output.getAttemptsList().stream()
          .filter(attempt -> attempt.getIsConfirmed() && !attempt.getHasEnded())
          .filter(attempt -> !state.getRestore().isAfterFirstEntry(attempt.getGeneration()))
          .filter(attempt -> isSuperseded(attempt, output))
          .forEach(attempt -> finishStage(state.getJobs().getJob(attempt.getJobId())));
    }
  }

  /** A link in the location may since have led a later export to another record. */
  private boolean isSuperseded(PublicationAttempt attempt, PublishedOutput output) {
    return output.getIsDeleted()
        || output.getIsReplaced()
        || output.getGeneration() > attempt.getGeneration()
        || catalog.listPathHashes(attempt.getLocation()).stream()
            .anyMatch(hash -> catalog.getOutput(hash).getGeneration() > attempt.getGeneration());
  }

  private void finishStage(JobRecord export) {
    JobStage stage = JobStage.getLastStage(export);
    if (!stage.isFinished()) {
      StageRecord.Builder finished =
          StageRecord.newBuilder()
              .setView(
                  stage.getRecord().getView().toBuilder()
                      .setEndMillis(state.getEntryMillis())
                      .setFraction(1))
              .setResult(Manifest.newBuilder().setHasOutputGeneration(true));
      state.getJobs().putJob(stage.replaceRecord(finished));
    }
  }
}
