package io.stagger.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.stagger.client.model.CoordinatorStatus;
import io.stagger.client.model.Json;
import java.net.URI;
import java.util.Map;
import java.util.function.Function;

/** Creates clients whose leader is a function of the request's path, so that nothing connects. */
final class FakeLeader {
  private static final URI URL = URI.create("https://localhost");

  private FakeLeader() {}

  static StaggerClient createClient(Function<String, byte[]> handler) {
    var leader = new CoordinatorStatus("leader", URL, CoordinatorStatus.State.UP, true, null);
    return StaggerClient.createEmbedded(
        new ClientConfig(Map.of(leader.id(), URL), "token", ""),
        (_, target, _) ->
            target.getPath().equals("/v1/coordinator")
                ? Json.format(leader).getBytes(UTF_8)
                : handler.apply(target.getPath()));
  }

  static String formatJob(String state) {
    return """
    {"id": "job-1", "idempotencyKey": "key", "state": "%s", "seconds": {},
     "submitTime": "2001-01-01T00:00:00Z"}
    """
        .formatted(state);
  }
}
