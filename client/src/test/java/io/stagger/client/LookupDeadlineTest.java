package io.stagger.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stagger.api.ErrorCode;
import io.stagger.api.StaggerException;
import io.stagger.client.model.CoordinatorStatus;
import io.stagger.client.model.JobStatus;
import io.stagger.client.model.Json;
import java.io.IOException;
import java.net.URI;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(30)
class LookupDeadlineTest {
  @Test
  void endsTheRetriesOfARefusedRequest() throws IOException {
    assertDeadlineExceeded(
        createClient(() -> {
          throw new StaggerException(ErrorCode.REFUSED, "one failure domain answers");
        }));
  }

  @Test
  void endsTheWaitForABlockedJob() throws IOException {
    assertDeadlineExceeded(createClient(() -> encodeJob("RUNNING")));
  }

  @Test
  void returnsACompleteListing() {
    StaggerClient client = createClient(() -> encodeJob("COMPLETE"));

    assertThat(client.listInput(JobInput.of("/input"), List.of(), List.of(), UploadMode.AUTO, null))
        .isPresent();
  }

  private static void assertDeadlineExceeded(StaggerClient client) throws IOException {
    JobStatus job = Json.parse(encodeJob("RUNNING"), JobStatus.class);
    assertThatThrownBy(() -> client.getOutputCatalog(job).mayHaveFiles("/output"))
        .hasFieldOrPropertyWithValue("code", ErrorCode.DEADLINE_EXCEEDED);
    assertThatThrownBy(() ->
            client.listInput(JobInput.of("/input"), List.of(), List.of(), UploadMode.AUTO, job))
        .hasFieldOrPropertyWithValue("code", ErrorCode.DEADLINE_EXCEEDED);
  }

  private static byte[] encodeJob(String state) {
    return """
    {"id": "job-1", "idempotencyKey": "key", "state": "%s", "seconds": {"total": 2}}\
    """
        .formatted(state)
        .getBytes(UTF_8);
  }

  /** Returns a client whose deadline has passed. It opens no connection. */
  private static StaggerClient createClient(Supplier<byte[]> response) {
    URI url = URI.create("https://localhost");
    var leader = new CoordinatorStatus("leader", url, CoordinatorStatus.State.UP, true, null);
    return StaggerClient.createEmbedded(
            new ClientConfig(Map.of(leader.id(), url), "token", ""),
            (_, target, _) ->
                target.getPath().equals("/v1/coordinator")
                    ? Json.format(leader).getBytes(UTF_8)
                    : response.get())
        .withLookupDeadline(Instant.EPOCH);
  }
}
