package io.stagger.coordinator.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stagger.api.ErrorCode;
import io.stagger.client.JobInput;
import io.stagger.client.JobRequest;
import io.stagger.client.StaggerClient;
import io.stagger.client.UploadMode;
import io.stagger.client.model.InputKind;
import io.stagger.coordinator.proto.JobState;
import io.stagger.coordinator.proto.JobView;
import io.stagger.transport.proto.JobSpec;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ReplacedJobTest {
  @Test
  void aRetryAttachesAlthoughItsUploadIsRefused(@TempDir Path directory) throws IOException {
    try (var api = new ApiFixture(directory)) {
      Path input = Files.writeString(directory.resolve("edges"), "1 2\n");
      var request =
          JobRequest.forAlgorithm("pagerank", InputKind.GRAPH)
              .setInput(JobInput.of(input.toString()))
              .setUploadMode(UploadMode.ALWAYS)
              .setIdempotencyKey("first");
      var client = new StaggerClient(api.config);
      String jobId = client.submitJob(request, _ -> {}).id();

      api.service.planFailures(List.of(ErrorCode.REFUSED));
      assertThat(client.submitJob(request, _ -> {}).id()).isEqualTo(jobId);

      api.service.planFailures(List.of(ErrorCode.REFUSED));
      assertThatThrownBy(() -> client.submitJob(request.putParameter("damping", 0.5), _ -> {}))
          .hasMessageContaining("REFUSED");
    }
  }

  @Test
  void aRetryWhoseUploadIsRefusedAwaitsAJobThatMayStillBeAccepted(@TempDir Path directory)
      throws IOException {
    try (var api = new ApiFixture(directory)) {
      Path input = Files.writeString(directory.resolve("edges"), "1 2\n");
      var request =
          JobRequest.forAlgorithm("pagerank", InputKind.GRAPH)
              .setInput(JobInput.of(input.toString()))
              .setUploadMode(UploadMode.ALWAYS)
              .setIdempotencyKey("first");
      var client = new StaggerClient(api.config);
      client.submitJob(request, _ -> {});
      JobView accepted = api.service.jobs.getFirst();
      api.service.jobs.set(
          0, accepted.toBuilder().setState(JobState.JOB_STATE_RUNNING).setAccepted(false).build());
      api.service.planFailures(List.of(ErrorCode.REFUSED));

      assertThat(client.submitJob(request, _ -> api.service.jobs.set(0, accepted)).id())
          .isEqualTo(accepted.getId());
    }
  }

  @Test
  void aDeletedJobIsNotSubmittedAgain(@TempDir Path directory) throws IOException {
    try (var api = new ApiFixture(directory)) {
      api.service.vanishingJobCount = 1;
      var request =
          JobRequest.forAlgorithm("pagerank", InputKind.GRAPH).setInput(JobInput.of("/in"));

      assertThatThrownBy(() -> new StaggerClient(api.config).submitJob(request, _ -> {}))
          .hasMessageContaining("no job");
    }
  }

  @Test
  void aCallerWhoseUnacceptedJobWasReplacedSubmitsAgain(@TempDir Path directory)
      throws IOException {
    try (var api = new ApiFixture(directory)) {
      api.service.vanishingJobCount = 1;
      var request =
          JobRequest.forAlgorithm("pagerank", InputKind.GRAPH).setInput(JobInput.of("/in"));
      api.service.jobs.add(
          JobView.newBuilder()
              .setId("replacement")
              .setState(JobState.JOB_STATE_RUNNING)
              .setSpec(JobSpec.newBuilder().setIdempotencyKey(request.getIdempotencyKey()))
              .build());

      assertThat(new StaggerClient(api.config).submitJob(request, _ -> {}).accepted()).isTrue();
    }
  }

  @Test
  void aCallerWhoseUploadAttachesToAJobWithoutOneSubmitsAgain(@TempDir Path directory)
      throws IOException {
    try (var api = new ApiFixture(directory)) {
      Path input = Files.writeString(directory.resolve("edges"), "1 2\n");
      api.service.inputVisibility = _ -> api.service.submissions.size() > 2;
      api.service.invisibilityReason = "no worker sees " + input;
      var request =
          JobRequest.forAlgorithm("pagerank", InputKind.GRAPH)
              .setInput(JobInput.of(input.toString()));

      assertThat(new StaggerClient(api.config).submitJob(request, _ -> {}).accepted()).isTrue();
    }
  }
}
