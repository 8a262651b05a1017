package io.stagger.worker.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.stagger.transport.proto.BlockId;
import io.stagger.transport.proto.StageAssignment;
import io.stagger.transport.proto.StageKind;
import io.stagger.worker.stage.Stage;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class JobCacheTest {
  private final StageHarness harness = new StageHarness(1, 1);
  private final List<Boolean> cacheHits = new ArrayList<>();

  @Test
  void keepsTheCacheBetweenConsecutiveAttempts() {
    runAttempt(Duration.ofMillis(600));
    runAttempt(Duration.ofMillis(600));
    runAttempt(Duration.ofMillis(600));

    assertThat(cacheHits).containsExactly(false, true, true);
  }

  @Test
  void releasesTheCacheOfAJobThatWaits() {
    runAttempt(Duration.ofSeconds(3));
    runAttempt(Duration.ofSeconds(3));

    assertThat(cacheHits).containsExactly(false, false);
  }

  private void runAttempt(Duration delayAfterward) {
    harness.startAttempt(
        StageAssignment.newBuilder().setKind(StageKind.STAGE_KIND_JOIN),
        context ->
            new Stage() {
              @Override
              public void start() {
                cacheHits.add(
                    context.getJobCache().put(BlockId.getDefaultInstance(), "partition") != null);
              }

              @Override
              public void onMessage(int sender, byte[] header, ByteBuffer payload) {}
            });
    harness.getSimulator().runFor(Duration.ofSeconds(5));
    harness.endAttempt();
    harness.getSimulator().runFor(delayAfterward);
  }
}
