package io.stagger.coordinator.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import io.stagger.coordinator.proto.EndJob;
import io.stagger.coordinator.proto.EntryReply;
import io.stagger.coordinator.proto.JobState;
import io.stagger.coordinator.proto.LogEntry;
import io.stagger.transport.proto.JobSpec;
import org.junit.jupiter.api.Test;

class SpecRetentionTest {
  private static final String LARGE_TEXT = "x".repeat(7 << 20);

  private final ClusterState state = new ClusterState();

  @Test
  void onlyALargeSubmissionIsRefusedWhileLargeOnesFillTheirLimit() {
    String firstId = submitJob(createSpec("0").putParameters("a", LARGE_TEXT), true).getJobId();
    endJob(firstId, true);
    for (int index = 1; index < 9; index++) {
      endJob(
          submitJob(createSpec("" + index).putParameters("a", LARGE_TEXT), true).getJobId(), true);
    }
    JobSpec.Builder tenth = createSpec("9").putParameters("a", LARGE_TEXT);

    EntryReply refusal = submitJob(tenth, true);

    assertThat(refusal.getErrorCode()).isEqualTo("REFUSED");
    assertThat(refusal.getErrorMessage()).contains("of 67108864", firstId);
    assertThat(submitJob(createSpec("small"), true).getJobId()).isNotEmpty();
    assertThat(submitJob(createSpec("0").putParameters("a", LARGE_TEXT), true).getJobId())
        .isEqualTo(firstId);
    applyEntry(LogEntry.newBuilder().setDeleteJob(firstId));
    assertThat(submitJob(tenth, true).getJobId()).isNotEmpty();
  }

  @Test
  void anEndedJobKeepsItsKeyButNoListOfUploadedFiles() {
    JobSpec.Builder spec = createSpec("upload");
    spec.getInputBuilder().addUploadedFilesBuilder().setName("x".repeat(20_000));
    spec.setVertexList(spec.getInput()).putVertexValues("teleport", spec.getInput());
    String jobId = submitJob(spec, true).getJobId();

    endJob(jobId, true);

    assertThat(state.getJobs().getJob(jobId).getSerializedSize()).isLessThan(1_000);
    assertThat(submitJob(spec, true).getJobId()).isEqualTo(jobId);
  }

  @Test
  void entriesOfEarlierReleasesKeepTheirOutcome() {
    for (int index = 0; index < 10; index++) {
      JobSpec.Builder spec = createSpec("" + index);
      spec.getInputBuilder().addUploadedFilesBuilder().setName(LARGE_TEXT);
      String jobId = submitJob(spec, false).getJobId();
      endJob(jobId, false);

      assertThat(state.getJobs().getJob(jobId).getSpec().getInput().getUploadedFilesCount())
          .isOne();
    }
  }

  private static JobSpec.Builder createSpec(String key) {
    JobSpec.Builder spec = JobSpec.newBuilder().setAlgorithm("pagerank").setIdempotencyKey(key);
    spec.getInputBuilder().setLocation("/edges");
    return spec;
  }

  private EntryReply submitJob(JobSpec.Builder spec, boolean isCurrentRelease) {
    return applyEntry(
        LogEntry.newBuilder().setSubmitJob(spec).setLimitsSpecBytes(isCurrentRelease));
  }

  private void endJob(String jobId, boolean isCurrentRelease) {
    EndJob.Builder command =
        EndJob.newBuilder()
            .setJobId(jobId)
            .setState(JobState.JOB_STATE_CANCELLED)
            .setOmitsUploadedFiles(isCurrentRelease);
    state.getJobs().getJob(jobId).getStagesList().forEach(_ -> command.addStatisticsBuilder());
    applyEntry(LogEntry.newBuilder().setEndJob(command));
  }

  private EntryReply applyEntry(LogEntry.Builder entry) {
    return new EntryApplier(state)
        .applyEntry(entry.setFormatVersion(ClusterState.FORMAT_VERSION).build());
  }
}
