package io.stagger.coordinator.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import io.stagger.coordinator.proto.LogEntry;
import io.stagger.coordinator.proto.RecordRestore;
import io.stagger.transport.proto.PublishedOutput;
import io.stagger.transport.proto.ReplacedGeneration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Workers report an {@code output delete} that restored metadata lacks. */
class ReportedDeletionTest {
  private final OutputLog log = new OutputLog(ClusterState.METADATA_VERSION);
  private final String jobId = log.computeResult();
  private final long generation = log.exportResult(jobId, "/out");

  @BeforeEach
  void recordRestore() {
    log.applyEntry(
        LogEntry.newBuilder().setRecordRestore(RecordRestore.newBuilder().addDeclaredIds(1)));
  }

  @ParameterizedTest
  @CsvSource({"0,false", "0,true", "1,false", "1,true"})
  void aDeletionOutranksADirectoryOfItsGeneration(int offset, boolean isDeletionFirst) {
    log.registerWorker(1, createReport(generation + offset, isDeletionFirst));
    log.registerWorker(2, createReport(generation + offset, !isDeletionFirst));

    PublishedOutput output = log.getOutput("/out");
    assertThat(output.getIsDeleted()).isTrue();
    assertThat(output.getGeneration()).isEqualTo(generation + offset);
    assertThat(output.hasCentroids()).isFalse();
    // The time of the deletion is lost, so no worker can tell whether its directory is stale.
    assertThat(output.getReplacedGenerationsList())
        .extracting(ReplacedGeneration::getPublishMillis)
        .containsOnly(0L);
  }

  @Test
  void aLaterExportOutranksADeletion() {
    log.registerWorker(1, createReport(generation, true));
    log.registerWorker(2, createReport(generation + 1, false));
    log.registerWorker(3, createReport(generation, true));

    assertThat(log.getOutput("/out").getIsDeleted()).isFalse();
    assertThat(log.getOutput("/out").getGeneration()).isEqualTo(generation + 1);
  }

  @Test
  void aDeletionInTheLostHistoryLeavesAnExportAfterTheRestore() {
    log.registerWorker(1);
    log.registerWorker(2);
    log.applyEntry(LogEntry.newBuilder().setRemoveWorker("host-3"));
    long newGeneration = log.exportResult(jobId, "/out");

    log.registerWorker(4, createReport(newGeneration + 1, true));

    assertThat(log.getOutput("/out").getGeneration()).isEqualTo(newGeneration);
    assertThat(log.getOutput("/out").hasCentroids()).isTrue();
  }

  private static PublishedOutput createReport(long reportedGeneration, boolean isDeleted) {
    return OutputLog.createReport("/out", reportedGeneration).setIsDeleted(isDeleted).build();
  }
}
