package io.stagger.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stagger.api.ErrorCode;
import io.stagger.api.StaggerException;
import io.stagger.client.model.JobStatus;
import io.stagger.client.model.Json;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.time.Instant;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class JobWatcherTest {
  @Test
  void anOutageThatHasEndedALookupIsNotAwaitedAgain() throws IOException {
    var config = new ClientConfig(Map.of("leader", URI.create("https://localhost")), "token", "");
    var leader = new LeaderConnection(config, (_, _) -> new byte[0], Duration.ZERO);
    var watcher = new JobWatcher(leader, Duration.ofMillis(200), Instant.MAX);
    JobStatus job = Json.parse(FakeLeader.formatJob("RUNNING").getBytes(UTF_8), JobStatus.class);
    var lookupCount = new AtomicInteger();

    assertThatThrownBy(() ->
            watcher.retryThroughRefusal(
                job,
                () -> {
                  lookupCount.incrementAndGet();
                  return watcher.retryLookupRequest(
                      job,
                      () -> {
                        throw new StaggerException(ErrorCode.UNAVAILABLE, "no leader");
                      });
                }))
        .hasFieldOrPropertyWithValue("code", ErrorCode.OUTCOME_UNKNOWN);
    assertThat(lookupCount).hasValue(1);
  }
}
