package io.stagger.coordinator.metadata;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stagger.coordinator.proto.JobRecord;
import io.stagger.coordinator.proto.JobState;
import io.stagger.coordinator.proto.LogEntry;
import io.stagger.coordinator.proto.RecordRestore;
import io.stagger.coordinator.proto.Snapshot;
import io.stagger.transport.proto.BlockId;
import io.stagger.transport.proto.CommitKind;
import io.stagger.transport.proto.DatasetKind;
import io.stagger.transport.proto.JobSpec;
import io.stagger.transport.proto.Manifest;
import io.stagger.transport.proto.StageKind;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Entries of metadata version 1 keep their outcome, and version 2 completes their records. */
class RecomputeUpgradeTest {
  private final OutputLog log = new OutputLog(1);

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void onlyVersion1MovesTheReadersOfAReplacedDataset(int version) {
    String importId = importDataset();
    String readerId = submitReader();
    Manifest firstManifest = getJob(readerId).getSource();
    upgradeTo(version);
    log.markDown(1);
    log.markDown(2);
    log.registerWorker(4);
    log.registerWorker(1);

    String recomputingId =
        log.applyEntry(LogEntry.newBuilder().setRecomputeResult(importId)).getJobId();
    log.startAttempt(recomputingId, StageKind.STAGE_KIND_IMPORT);
    completeImport(recomputingId, List.of(3L, 4L));

    Manifest secondManifest = log.state.getDataset("stored").getManifest();
    assertThat(secondManifest).isNotEqualTo(firstManifest);
    assertThat(getJob(readerId).getSource())
        .isEqualTo(version == 1 ? secondManifest : firstManifest);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theUpgradeTellsTheReadersOfTwoDatasetsApart(boolean isImportDeleted) {
    importDataset();
    String earlierReaderId = submitReader();
    log.applyEntry(LogEntry.newBuilder().setDeleteDataset("stored"));
    String importId = importDataset();
    String readerId = submitReader();
    if (isImportDeleted) {
      log.deleteJob(importId);
    }

    upgradeTo(2);

    assertThat(log.state.findDatasetOf(getJob(earlierReaderId))).isNull();
    assertThat(log.state.findDatasetOf(getJob(readerId))).isNotNull();
  }

  @Test
  void theUpgradeCountsTheResultsOfAnEarlierRestoreAsRead() {
    String restoredId = log.computeResult();
    log.applyEntry(
        LogEntry.newBuilder().setRecordRestore(RecordRestore.newBuilder().addDeclaredIds(1)));
    List.of(1, 2, 3).forEach(log::registerWorker);
    String laterId = log.computeResult();
    assertThat(getJob(restoredId).getIsResultRead()).isFalse();

    upgradeTo(2);

    assertThat(getJob(restoredId).getIsResultRead()).isTrue();
    assertThat(getJob(laterId).getIsResultRead()).isFalse();
  }

  /** The releases before metadata version 1 check only the format version, which must be 1. */
  @Test
  void readsFormatVersion1AndWritesAHigherOne() {
    var state = ClusterState.fromSnapshot(Snapshot.newBuilder().setFormatVersion(1).build());
    LogEntry.Builder entry = LogEntry.newBuilder().setUpgradeMetadata(true);
    new EntryApplier(state).applyEntry(entry.setFormatVersion(1).build());

    int writtenVersion = state.toSnapshot().getFormatVersion();
    assertThat(writtenVersion).isGreaterThan(1);
    assertThatThrownBy(() ->
            new EntryApplier(state).applyEntry(entry.setFormatVersion(writtenVersion + 1).build()))
        .hasMessageContaining("format version " + (writtenVersion + 1));
  }

  private void upgradeTo(int version) {
    log.metadataVersion = version;
    log.applyEntry(LogEntry.newBuilder().setUpgradeMetadata(true));
    log.restoreSnapshot();
  }

  private String importDataset() {
    JobSpec.Builder spec =
        JobSpec.newBuilder()
            .setDatasetName("stored")
            .setDatasetKind(DatasetKind.DATASET_KIND_POINTS);
    spec.getInputBuilder().setLocation("/points");
    String jobId = log.startJob(spec, StageKind.STAGE_KIND_IMPORT);
    completeImport(jobId, List.of(1L, 2L));
    return jobId;
  }

  private void completeImport(String jobId, List<Long> holders) {
    Manifest.Builder manifest = Manifest.newBuilder();
    manifest
        .addEntriesBuilder()
        .getBlockBuilder()
        .setId(BlockId.newBuilder().setScope(log.getStage(jobId).getAttemptId()))
        .addAllHolders(holders);
    log.commitManifest(jobId, CommitKind.COMMIT_KIND_FINAL, manifest);
    log.endJob(jobId, JobState.JOB_STATE_COMPLETE);
  }

  private String submitReader() {
    JobSpec.Builder spec = JobSpec.newBuilder().setAlgorithm("kmeans").setDatasetName("stored");
    return log.applyEntry(LogEntry.newBuilder().setSubmitJob(spec)).getJobId();
  }

  private JobRecord getJob(String jobId) {
    return log.state.getJobs().getJob(jobId);
  }
}
