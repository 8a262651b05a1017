package io.stagger.testing.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.stagger.simulation.SimulatedNetwork;
import io.stagger.simulation.SimulatedProcess;
import io.stagger.simulation.Simulator;
import io.stagger.transport.Network;
import io.stagger.transport.Peer;
import io.stagger.transport.ReliableLink;
import io.stagger.transport.Service;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class ReliableLinkTest {
  private static final int MESSAGE_COUNT = 300;

  @Property(tries = 40, seed = "1")
  void deliversEachMessageOnceAndInOrderOverAFaultyNetwork(@ForAll long seed) {
    Simulator simulator = new Simulator(seed);
    SimulatedNetwork network = new SimulatedNetwork(simulator);
    network.setLossProbability(0.2);
    network.setDuplicationProbability(0.2);
    Endpoint sender = new Endpoint(simulator, network, 1, 2);
    Endpoint receiver = new Endpoint(simulator, network, 2, 1);

    sender.sendMessages(100);
    simulator.runUntil(() -> sender.deliveredCount == MESSAGE_COUNT, Duration.ofMinutes(2));

    assertThat(receiver.received).isEqualTo(IntStream.range(0, MESSAGE_COUNT).boxed().toList());
  }

  @Test
  void pausedReceiverGetsOneWindowAndNoRetransmission() {
    Simulator simulator = new Simulator(1);
    SimulatedNetwork network = new SimulatedNetwork(simulator);
    Endpoint sender = new Endpoint(simulator, network, 1, 2);
    Endpoint receiver = new Endpoint(simulator, network, 2, 1);
    receiver.process.pause();

    sender.sendMessages(1 << 16);
    simulator.runFor(Duration.ofSeconds(30));
    assertThat(sender.payloadBytes).isEqualTo(4 << 20);

    receiver.process.resume();
    simulator.runUntil(() -> sender.deliveredCount == MESSAGE_COUNT, Duration.ofSeconds(1));
    assertThat(sender.payloadBytes).isEqualTo(MESSAGE_COUNT << 16);
  }

  private static final class Endpoint {
    private final SimulatedProcess process;
    private final ReliableLink link;
    private final List<Integer> received = new ArrayList<>();
    private int deliveredCount;
    private int payloadBytes;

    Endpoint(Simulator simulator, SimulatedNetwork network, int port, int peerPort) {
      process = new SimulatedProcess(simulator);
      Network endpoint = network.attach(process, new Peer("host", port, port));
      link =
          new ReliableLink(
              process,
              new byte[0],
              (header, payload) -> {
                payloadBytes += payload.remaining();
                endpoint.send(new Peer("host", peerPort, peerPort), Service.STAGE, header, payload);
              },
              (_, payload) -> received.add(payload.getInt()));
      endpoint.setReceiver(
          Service.STAGE, (_, header, payload) -> link.onFrame(ByteBuffer.wrap(header), payload));
    }

    void sendMessages(int byteCount) {
      for (int index = 0; index < MESSAGE_COUNT; index++) {
        ByteBuffer payload =
            ByteBuffer.allocate(byteCount).order(ByteOrder.LITTLE_ENDIAN).putInt(0, index);
        link.send(new byte[0], payload, () -> deliveredCount++);
      }
    }
  }
}
