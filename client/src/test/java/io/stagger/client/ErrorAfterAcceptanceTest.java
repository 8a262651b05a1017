package io.stagger.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stagger.api.ErrorCode;
import io.stagger.api.StaggerException;
import io.stagger.client.model.CoordinatorStatus;
import io.stagger.client.model.JobStatus;
import io.stagger.client.model.Json;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.time.Instant;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Once a call knows its job, no error states that it was not accepted, or names another key. */
@Timeout(30)
class ErrorAfterAcceptanceTest {
  private static final URI LEADER_URL = URI.create("https://localhost");
  private static final ClientConfig CONFIG =
      new ClientConfig(Map.of("leader", LEADER_URL), "token", "");

  @Test
  void rejectedTokenDuringAWaitIsAnUnknownOutcome() throws IOException {
    JobStatus job = Json.parse(encodeJob("night", "RUNNING"), JobStatus.class);
    StaggerClient client =
        StaggerClient.createEmbedded(
            CONFIG,
            (_, _, _) -> {
              throw new StaggerException(ErrorCode.UNAUTHENTICATED, "the token is rejected");
            });

    assertThatThrownBy(() -> client.waitForJob(job, _ -> {}))
        .hasFieldOrPropertyWithValue("code", ErrorCode.OUTCOME_UNKNOWN)
        .hasMessageContaining("the token is rejected")
        .hasMessageEndingWith("key night");
  }

  @Test
  void refusedExportJobIsAnUnknownOutcome() {
    byte[] refusedExport =
        """
        {"id": "job-2", "state": "FAILED", "seconds": {}, "error": {"code": "REFUSED", "message": "full"}}\
        """
            .getBytes(UTF_8);
    StaggerClient client =
        StaggerClient.createEmbedded(
            CONFIG,
            (method, target, _) -> {
              if (target.getPath().equals("/v1/coordinator")) {
                return encodeLeader();
              }
              return method.equals("POST") ? refusedExport : encodeJob("night", "COMPLETE");
            });
    var output = new JobOutput("/output", Map.of("on-workers", "true"), false);

    assertThatThrownBy(() -> client.exportResult("job-1", output))
        .hasFieldOrPropertyWithValue("code", ErrorCode.OUTCOME_UNKNOWN)
        .hasMessageEndingWith("full. Retry with the idempotency key night");
  }

  @Test
  void outageDuringALookupNamesOnlyTheKeyOfTheCaller() throws IOException {
    JobStatus job = Json.parse(encodeJob("night", "RUNNING"), JobStatus.class);
    ApiTransport transport =
        (_, request) -> {
          if (request.path().startsWith("/v1/jobs/")) {
            throw new StaggerException(ErrorCode.UNAVAILABLE, "no leader");
          }
          return request.method().equals("POST")
              ? encodeJob("internal", "RUNNING")
              : encodeLeader();
        };
    var leader = new LeaderConnection(CONFIG, transport, Duration.ZERO);
    var watcher = new JobWatcher(leader, Duration.ZERO, Instant.MAX);
    Runnable lookup = () -> new CatalogClient(leader, watcher, null).mayHaveFiles("/output");

    assertThatThrownBy(lookup::run)
        .hasFieldOrPropertyWithValue("code", ErrorCode.UNAVAILABLE)
        .hasMessageNotContaining("key");
    assertThatThrownBy(() ->
            watcher.retryThroughRefusal(
                job,
                () -> {
                  lookup.run();
                  return job;
                }))
        .hasFieldOrPropertyWithValue("code", ErrorCode.OUTCOME_UNKNOWN)
        .hasMessageNotContaining("internal")
        .hasMessageEndingWith("key night");
  }

  private static byte[] encodeLeader() {
    return Json.format(
            new CoordinatorStatus("leader", LEADER_URL, CoordinatorStatus.State.UP, true, null))
        .getBytes(UTF_8);
  }

  private static byte[] encodeJob(String key, String state) {
    return """
    {"id": "job-1", "idempotencyKey": "%s", "state": "%s", "seconds": {"total": 2}}\
    """
        .formatted(key, state)
        .getBytes(UTF_8);
  }
}
