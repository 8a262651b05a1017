package io.stagger.coordinator.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import io.stagger.coordinator.metadata.CommitRule.Verdict;
import io.stagger.coordinator.proto.JobState;
import io.stagger.coordinator.proto.LogEntry;
import io.stagger.coordinator.proto.StartAttempt;
import io.stagger.formats.output.ExportOptions;
import io.stagger.transport.proto.JobSpec;
import io.stagger.transport.proto.StageKind;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Exports to a recorded path whose members have no directory there. */
class RecordReplacementTest {
  private final OutputLog log = new OutputLog(ClusterState.METADATA_VERSION);
  private final String firstJobId = log.computeResult();
  private final String secondJobId = log.computeResult();

  @Test
  void anotherJobNeedsOverwrite() {
    log.exportResult(firstJobId, "/out");

    assertThat(commitExport(secondJobId, Map.of())).isEqualTo(Verdict.CONFLICTING);
    assertThat(commitExport(secondJobId, createRetryOptions("job-other")))
        .isEqualTo(Verdict.CONFLICTING);
    assertThat(commitExport(secondJobId, createRetryOptions(firstJobId)))
        .isEqualTo(Verdict.COMMITTED);
  }

  @Test
  void theRecordedJobNeedsNoOverwrite() {
    log.exportResult(firstJobId, "/out");

    assertThat(commitExport(firstJobId, Map.of())).isEqualTo(Verdict.COMMITTED);
  }

  @Test
  void aDeletedRecordNeedsNoOverwrite() {
    log.deleteOutput("/out", log.exportResult(firstJobId, "/out"));

    assertThat(commitExport(secondJobId, Map.of())).isEqualTo(Verdict.COMMITTED);
  }

  @Test
  void aStoredEntryKeepsItsVerdict() {
    var storedLog = new OutputLog(0);
    storedLog.exportResult(storedLog.computeResult(), "/out");

    assertThat(commitExport(storedLog, storedLog.computeResult(), Map.of()))
        .isEqualTo(Verdict.COMMITTED);
  }

  private static Map<String, String> createRetryOptions(String retriedJobId) {
    return Map.of(ExportOptions.OVERWRITE, "true", ExportOptions.RETRY_OF, retriedJobId);
  }

  private Verdict commitExport(String sourceJobId, Map<String, String> options) {
    return commitExport(log, sourceJobId, options);
  }

  /** Returns the verdict of the export's first checkpoint, and ends the export. */
  private static Verdict commitExport(
      OutputLog log, String sourceJobId, Map<String, String> options) {
    JobSpec.Builder spec = JobSpec.newBuilder();
    spec.getExportBuilder()
        .setSourceJobId(sourceJobId)
        .setLocation("/out")
        .putOptions(ExportOptions.ON_WORKERS, "true")
        .putAllOptions(options);
    String exportId = log.applyEntry(LogEntry.newBuilder().setSubmitJob(spec)).getJobId();
    log.applyEntry(
        LogEntry.newBuilder()
            .setStartAttempt(
                StartAttempt.newBuilder().setJobId(exportId).setKind(StageKind.STAGE_KIND_EXPORT)));
    Verdict verdict = log.commitAttempt(exportId, "/out");
    log.endJob(exportId, JobState.JOB_STATE_CANCELLED);
    return verdict;
  }
}
