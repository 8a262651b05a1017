package io.stagger.coordinator.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import io.stagger.coordinator.proto.JobState;
import io.stagger.formats.output.OutputGenerations;
import io.stagger.transport.proto.CommitKind;
import io.stagger.transport.proto.Manifest;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Entries of metadata version 0 keep their earlier outcomes. */
class RecordedExportTest {
  @ParameterizedTest
  @CsvSource({"0, false", "0, true", "1, false", "1, true"})
  void aFailureThatFollowsTheRecordIsIgnored(int metadataVersion, boolean hasFinalCommit) {
    var log = new OutputLog(metadataVersion);
    String exportId = log.startExport(log.computeResult(), "/out");
    log.commitRecord(exportId, "/out");
    if (hasFinalCommit) {
      log.commitManifest(
          exportId,
          CommitKind.COMMIT_KIND_FINAL,
          OutputLog.createCheckpoint("/out").setSequence(2).clearChecksOutputOrder());
    }

    JobState state = log.requestJobEnd(exportId, JobState.JOB_STATE_FAILED);

    assertThat(state == JobState.JOB_STATE_FAILED).isEqualTo(metadataVersion == 0);
  }

  @Test
  void anEarlierReleasesPathIsUnrecordedUntilItsNextExport() {
    var log = new OutputLog(0);
    String jobId = log.computeResult();
    String exportId = log.startExport(jobId, "/out");
    log.commitManifest(
        exportId,
        CommitKind.COMMIT_KIND_CHECKPOINT,
        Manifest.newBuilder().setOutputPathHash(OutputGenerations.hashRealPath("/out")));
    log.endJob(exportId, JobState.JOB_STATE_CANCELLED);
    log.metadataVersion = ClusterState.METADATA_VERSION;
    List<String> paths = List.of("/out/centroids", "/other");
    assertThat(log.state.getOutputs().listUnrecordedOutputs(paths))
        .extracting(OutputCatalog.Match::path)
        .containsExactly("/out");
    assertThat(log.state.getOutputs().countUnrecordedOutputs()).isOne();

    log.exportResult(jobId, "/out");

    assertThat(log.state.getOutputs().listUnrecordedOutputs(paths)).isEmpty();
    assertThat(log.state.getOutputs().countUnrecordedOutputs()).isZero();
  }
}
