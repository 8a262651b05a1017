package io.stagger.cli.job;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stagger.api.ErrorCode;
import io.stagger.api.StaggerException;
import io.stagger.client.ClientConfig;
import io.stagger.client.StaggerClient;
import io.stagger.client.model.CoordinatorStatus;
import io.stagger.client.model.Json;
import java.net.URI;
import java.time.Instant;
import java.time.LocalDate;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RunCommandTest {
  private static final URI LEADER_URL = URI.create("https://localhost");

  @ParameterizedTest
  @CsvSource({
    "run/first/v2-0/1, RUNNING, OUTCOME_UNKNOWN",
    "run/second/v2-0/1, QUEUED, OUTCOME_UNKNOWN",
    "run/first/v2-0/1, FAILED, UNAUTHENTICATED",
    "run/other/v2-0/1, RUNNING, UNAUTHENTICATED"
  })
  void aFailedRequestBesideAnUnfinishedJobIsAnUnknownOutcome(
      String key, String state, ErrorCode expectedCode) {
    StaggerClient client = createClient(key, state);
    List<RunStep> steps = List.of(createStep("first"), createStep("second"));

    assertThatThrownBy(() ->
            new RunCommand().runSteps(steps, () -> new JobRunner(client, null), Instant.now()))
        .cause()
        .hasFieldOrPropertyWithValue("code", expectedCode);
  }

  @Test
  void aFailedRequestBesideAConcurrentStepIsAnUnknownOutcome() {
    StaggerClient client = createClient("run/other/v2-0/1", "COMPLETE");
    List<RunStep> steps = List.of(createStep("first"), createStep("second"));
    var command = new RunCommand();
    command.concurrent = true;

    assertThatThrownBy(
            () -> command.runSteps(steps, () -> new JobRunner(client, null), Instant.now()))
        .cause()
        .hasFieldOrPropertyWithValue("code", ErrorCode.OUTCOME_UNKNOWN);
  }

  /** The server lists one job and then rejects the token, which fails without a retry delay. */
  private static StaggerClient createClient(String key, String state) {
    var leader =
        new CoordinatorStatus("leader", LEADER_URL, CoordinatorStatus.State.UP, true, null);
    var job =
        Map.of("id", "job-1", "idempotencyKey", key, "state", state, "seconds", Map.of("total", 2));
    return StaggerClient.createEmbedded(
        new ClientConfig(Map.of("leader", LEADER_URL), "token", ""),
        (_, target, _) ->
            switch (target.getPath()) {
              case "/v1/coordinator" -> Json.format(leader).getBytes(UTF_8);
              case "/v1/jobs" -> Json.format(List.of(job)).getBytes(UTF_8);
              default ->
                  throw new StaggerException(ErrorCode.UNAUTHENTICATED, "the token is rejected");
            });
  }

  private static RunStep createStep(String name) {
    var command = new PageRankCommand();
    command.dataset = "links";
    command.outputOptions.location = name;
    return new RunStep(name, List.of("pagerank"), command, null, LocalDate.EPOCH, Map.of());
  }
}
