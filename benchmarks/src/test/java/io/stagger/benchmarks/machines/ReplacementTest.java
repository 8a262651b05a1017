package io.stagger.benchmarks.machines;

import static org.assertj.core.api.Assertions.assertThat;

import io.stagger.benchmarks.profile.RecordingFiles;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Machines vanish, and empty ones take their names. */
@Timeout(60)
class ReplacementTest {
  private static final Duration INTERVAL = Duration.ofSeconds(3);

  private final ExecutorService executor = Executors.newCachedThreadPool();
  private final InetSocketAddress address = findFreeAddress();

  @TempDir Path resultDirectory = Path.of("");

  @AfterEach
  void stopThreads() {
    executor.shutdownNow();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void replacementGetsTheMissedDecisionsAndEndsTheCurrentStep(boolean isLossNoticed)
      throws Exception {
    try (var server = createServer("first", "a");
        var original = createClient("a")) {
      Future<Boolean> firstStep = executor.submit(() -> original.broadcastDecision(false));
      server.broadcastDecision(true);
      assertThat(firstStep.get()).isTrue();
      if (isLossNoticed) {
        closeBarrier(original);
        server.broadcastDecision(false);
        assertThat(server.getLiveHosts()).containsExactly("first");
      }

      var caughtUp = new CountDownLatch(1);
      try (var replacement = new BarrierClient(address, "a", INTERVAL, caughtUp::countDown)) {
        List<Boolean> decisions = new ArrayList<>();
        while (replacement.hasMissedSteps()) {
          assertThat(caughtUp.getCount()).isOne();
          decisions.add(replacement.broadcastDecision(false));
        }
        assertThat(caughtUp.getCount()).isZero();
        assertThat(decisions).isEqualTo(isLossNoticed ? List.of(true, false) : List.of(true));

        Future<?> step = executor.submit(() -> replacement.gatherValues("new", String.class));
        assertThat(server.gatherValues("own", String.class)).containsExactly("own", "new");
        step.get();
        assertThat(replacement.getLiveHosts()).containsExactlyInAnyOrder("first", "a");
        assertThat(replacement.getChangeCount())
            .isEqualTo(server.getChangeCount())
            .isEqualTo(isLossNoticed ? 2 : 1);
      }
    }
  }

  @Test
  void fetchesAFileFromTheNextMachineIfTheSenderVanishes(@TempDir Path directory) throws Exception {
    Path source = Files.writeString(directory.resolve("source"), "0123456789");
    Path missing = directory.resolve("missing");
    Path target = directory.resolve("target");
    try (var server = createServer("first", "a", "b", "c");
        var vanishing = createClient("a");
        var empty = createClient("b");
        var holder = createClient("c")) {
      var _ =
          executor.submit(() -> {
            vanishing.awaitMachines();
            vanishing.gatherValues(
                new FileTransfer.Chunk(10, new byte[4]), FileTransfer.Chunk.class);
            closeBarrier(vanishing);
            return true;
          });
      List<Future<Boolean>> others =
          List.of(
              executor.submit(() -> fetchFile(empty, "b", missing, directory.resolve("b"))),
              executor.submit(() -> fetchFile(holder, "c", source, directory.resolve("c"))));

      assertThat(fetchFile(server, "first", missing, target)).isTrue();
      assertThat(target).hasContent("0123456789");
      for (Future<Boolean> other : others) {
        assertThat(other.get()).isTrue();
      }
    }
  }

  private static boolean fetchFile(StepBarrier barrier, String host, Path source, Path target)
      throws IOException, InterruptedException {
    barrier.awaitMachines();
    return new FileTransfer(barrier, host, 4).fetchFile(source, target);
  }

  private static void closeBarrier(StepBarrier barrier) throws IOException {
    barrier.close();
  }

  private BarrierServer createServer(String... hosts) throws IOException {
    return new BarrierServer(
        address.getPort(),
        List.of(hosts),
        INTERVAL,
        Duration.ofMinutes(1),
        new PlanClock(null),
        new RecordingFiles(resultDirectory));
  }

  private BarrierClient createClient(String host) throws IOException, InterruptedException {
    return new BarrierClient(address, host, INTERVAL, () -> {});
  }

  private static InetSocketAddress findFreeAddress() {
    try (var socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      return (InetSocketAddress) socket.getLocalSocketAddress();
    } catch (IOException e) {
      throw new IllegalStateException(e);
    }
  }
}
