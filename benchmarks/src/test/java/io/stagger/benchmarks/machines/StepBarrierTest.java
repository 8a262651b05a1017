package io.stagger.benchmarks.machines;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.stagger.benchmarks.profile.RecordingFiles;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(60)
class StepBarrierTest {
  private static final Duration INTERVAL = Duration.ofMillis(300);

  @TempDir Path resultDirectory = Path.of("");

  @Test
  void continuesWithoutClosedSilentStuckAndAbsentMachines() throws Exception {
    InetSocketAddress address;
    try (var socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      address = (InetSocketAddress) socket.getLocalSocketAddress();
    }
    List<String> healthy = List.of("first", "a", "b", "c", "d", "e");
    List<String> hosts = new ArrayList<>(healthy);
    hosts.addAll(List.of("closed", "silent", "stuck", "absent"));
    try (var executor = Executors.newCachedThreadPool();
        var server =
            new BarrierServer(
                address.getPort(),
                hosts,
                INTERVAL,
                INTERVAL.multipliedBy(20),
                new PlanClock(null),
                new RecordingFiles(resultDirectory));
        var silent = new Socket(address.getAddress(), address.getPort());
        var _ = new BarrierClient(address, "stuck", INTERVAL, () -> {})) {
      silent.getOutputStream().write("silent\n".getBytes(UTF_8));
      new BarrierClient(address, "closed", INTERVAL, () -> {}).close();
      List<Future<List<Object>>> views = new ArrayList<>();
      for (String host : healthy.subList(1, healthy.size())) {
        views.add(
            executor.submit(() -> {
              try (var barrier = new BarrierClient(address, host, INTERVAL, () -> {})) {
                barrier.gatherValues(host, String.class);
                return List.of(barrier.broadcastDecision(false), barrier.getLiveHosts());
              }
            }));
      }
      assertThat(server.gatherValues("first", String.class))
          .containsExactlyInAnyOrderElementsOf(healthy);
      server.broadcastDecision(true);
      for (Future<List<Object>> view : views) {
        assertThat(view.get()).containsExactly(true, Set.copyOf(healthy));
      }
    }
  }
}
