package io.stagger.benchmarks.machines;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class StepBarrierTest {
  @Test
  void gathersEachStepAndContinuesWithoutALostMachine() throws Exception {
    InetSocketAddress address;
    try (var socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      address = (InetSocketAddress) socket.getLocalSocketAddress();
    }
    try (var executor = Executors.newCachedThreadPool()) {
      for (int index : new int[] {1, 2}) {
        var _ =
            executor.submit(() -> {
              try (var barrier = new StepBarrier(address, index, 3)) {
                for (int step = 0; step < index; step++) {
                  barrier.gatherValues(10 * step + index, Integer.class);
                }
              }
              return index;
            });
      }
      try (var barrier = new StepBarrier(address, 0, 3)) {
        assertThat(barrier.gatherValues(0, Integer.class)).containsExactlyInAnyOrder(0, 1, 2);
        assertThat(barrier.gatherValues(10, Integer.class)).containsExactly(10, 12);
      }
    }
  }
}
