package io.stagger.coordinator.metadata;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stagger.coordinator.proto.JobState;
import io.stagger.coordinator.proto.LogEntry;
import io.stagger.coordinator.proto.RecordDownload;
import io.stagger.formats.output.OutputGenerations;
import io.stagger.transport.proto.BlockId;
import io.stagger.transport.proto.CommitKind;
import io.stagger.transport.proto.Manifest;
import io.stagger.transport.proto.PublishedOutput;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/** Entries of metadata version 0 are replayed, or are in a snapshot, before the first new one. */
@ParameterizedClass
@ValueSource(booleans = {false, true})
class CatalogUpgradeTest {
  @Parameter boolean usesSnapshot;

  private final OutputLog log = new OutputLog(0);
  private final String jobId = log.computeResult();

  @Test
  void storedEntriesStillEvictBeyond1000Records() {
    for (int index = 0; index <= 1_000; index++) {
      log.exportResult(jobId, "/outputs/" + index);
    }
    upgradeMetadata();

    assertThat(log.getCatalog().findOutput(List.of("/outputs/0"))).isEmpty();
    assertThat(log.getCatalog().getOutputs().size()).isEqualTo(1_000);
  }

  @Test
  void pinsTheCentroidsOfOnlyTheResultsThatAreStillStored() {
    String deletedJobId = log.computeResult();
    log.exportResult(deletedJobId, "/expired");
    log.deleteJob(deletedJobId);
    log.exportResult(jobId, "/link/out", "/real/out");
    BlockId model = log.getModelBlock(jobId);

    upgradeMetadata();
    log.deleteJob(jobId);

    assertThat(log.getOutput("/expired").hasCentroids()).isFalse();
    assertThat(log.getOutput("/real/out").hasCentroids()).isTrue();
    assertThat(log.state.getBlocks().listBlocks()).containsExactly(model);
  }

  @Test
  void aStoredDownloadOfAnotherJobInvalidatesItsRecordUntilTheNextExport() {
    recordDownload("/out", log.exportResult(jobId, "/out"), "job-other");
    upgradeMetadata();
    assertThat(log.getOutput("/out").getIsReplaced()).isTrue();
    assertThat(log.getOutput("/out").hasCentroids()).isFalse();

    log.exportResult(jobId, "/out");
    assertThat(log.getOutput("/out").getIsReplaced()).isFalse();
  }

  @Test
  void aStoredDownloadOfTheSameJobOrBeforeTheLastExportInvalidatesNothing() {
    recordDownload("/same", log.exportResult(jobId, "/same"), jobId);
    recordDownload("/later", log.exportResult(jobId, "/later"), "job-other");
    log.exportResult(jobId, "/later");
    upgradeMetadata();

    assertThat(log.getCatalog().getOutputs()).hasSize(2).allMatch(PublishedOutput::hasCentroids);
  }

  @Test
  void aStoredReportOfAHigherGenerationBecomesTheRecord() {
    long generation = log.exportResult(jobId, "/out");
    log.registerWorker(3, OutputLog.createReport("/out", generation + 1).build());
    assertThat(log.getOutput("/out").getGeneration()).isEqualTo(generation);

    upgradeMetadata();

    assertThat(log.getOutput("/out").getGeneration()).isEqualTo(generation + 1);
    assertThat(log.getOutput("/out").hasCentroids()).isFalse();
  }

  @Test
  void anExportWithoutAHostLearnsThePathsOfOutputsWithoutAGeneration() {
    log.exportResult(jobId, "/recorded");
    String exportId = log.startExport(jobId, "/old");
    log.commitManifest(
        exportId, CommitKind.COMMIT_KIND_FINAL, Manifest.newBuilder().setOutputPathHash(7));
    log.endJob(exportId, JobState.JOB_STATE_COMPLETE);
    upgradeMetadata();
    log.markDown(3);

    JobStage export = log.getStage(log.startExport(jobId, "/new"));

    assertThat(export.getAssignment().getOutputPathHashesList()).containsExactly(7L);
  }

  @Test
  void replayAndSnapshotGiveTheSameRecordForHostsWithDifferentRealPaths() {
    log.registerWorker(4, OutputLog.createReport("/out", 7).setPathHash(1).build());
    log.registerWorker(5, OutputLog.createReport("/out", 7).setPathHash(2).build());

    upgradeMetadata();

    assertThat(log.getOutput("/out").getPathHash()).isEqualTo(2);
  }

  @Test
  void aStoredDownloadInvalidatesAReportedGeneration() {
    log.registerWorker(4, OutputLog.createReport("/out", 7).build());
    recordDownload("/out", 7, "job-other");

    upgradeMetadata();

    assertThat(log.getOutput("/out").getIsReplaced()).isTrue();
  }

  @Test
  void refusesAnEntryOfALaterRelease() {
    upgradeMetadata();
    log.metadataVersion++;

    assertThatThrownBy(() -> log.registerWorker(4)).hasMessageContaining("at most version");
  }

  private void recordDownload(String path, long generation, String downloadedJobId) {
    log.applyEntry(
        LogEntry.newBuilder()
            .setRecordDownload(
                RecordDownload.newBuilder()
                    .setLocation(path)
                    .setPathHash(OutputGenerations.hashRealPath(path))
                    .setGeneration(generation)
                    .setExportMillis(log.state.getVersion())
                    .setJobId(downloadedJobId)
                    .setHost("renamed-host")));
  }

  private void upgradeMetadata() {
    if (usesSnapshot) {
      log.restoreSnapshot();
    }
    log.metadataVersion = ClusterState.METADATA_VERSION;
    log.applyEntry(LogEntry.newBuilder().setUpgradeMetadata(true));
    log.restoreSnapshot();
  }
}
