package io.stagger.worker.graphimport.exchange;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** Reassembles the packets that one exchange delivers to the lanes of a member. */
final class Inbox implements FragmentSink {
  private record Target(int operation, int lane) {}

  private record Route(int sourceLane, Target target) {}

  private final CompletableFuture<Void> completion = new CompletableFuture<>();
  private final Map<Target, List<Packet>> packetsByTarget = new HashMap<>();
  private final Map<Route, ByteBuffer> partialPackets = new HashMap<>();
  private final Map<Target, Consumer<Packet>> consumersByTarget = new HashMap<>();
  private final Runnable onComplete;
  private int openRelayCount;

  /** Negative while a direct link has closed before its announcement has arrived. */
  private int openDirectLinkCount;

  Inbox(int relayCount, Runnable onComplete) {
    openRelayCount = relayCount;
    this.onComplete = onComplete;
  }

  @Override
  public void addFragment(Fragment fragment) {
    if (fragment.announcesDirectLink()) {
      openDirectLinkCount++;
      return;
    }
    Target target = new Target(fragment.operation(), fragment.targetLane());
    ByteBuffer content = fragment.content();
    if (content.remaining() < fragment.packetLength()) {
      Route route = new Route(fragment.sourceLane(), target);
      content =
          partialPackets
              .computeIfAbsent(route, _ -> ByteBuffer.allocate(fragment.packetLength()))
              .put(content.duplicate());
      if (content.hasRemaining()) {
        return;
      }
      partialPackets.remove(route);
      content.flip();
    }
    Packet packet = new Packet(fragment.sourceLane(), content);
    Consumer<Packet> consumer = consumersByTarget.get(target);
    if (consumer == null) {
      packetsByTarget.computeIfAbsent(target, _ -> new ArrayList<>()).add(packet);
    } else {
      consumer.accept(packet);
    }
  }

  /** Passes the earlier and later packets of {@code lane} to {@code consumer}, and keeps none. */
  void streamPackets(int operation, int lane, Consumer<Packet> consumer) {
    Target target = new Target(operation, lane);
    consumersByTarget.put(target, consumer);
    packetsByTarget.getOrDefault(target, List.of()).forEach(consumer);
    packetsByTarget.remove(target);
  }

  @Override
  public void close() {
    openRelayCount--;
    completeIfClosed();
  }

  void closeDirectLink() {
    openDirectLinkCount--;
    completeIfClosed();
  }

  // Once the relays have closed, every announcement has arrived.
  private void completeIfClosed() {
    if (openRelayCount == 0 && openDirectLinkCount == 0) {
      onComplete.run();
      completion.complete(null);
    }
  }

  /** Returns the packets for {@code lane} by source lane, once all have arrived. */
  CompletableFuture<List<Packet>> awaitPackets(int operation, int lane) {
    return completion.thenApply(_ -> {
      List<Packet> packets =
          new ArrayList<>(packetsByTarget.getOrDefault(new Target(operation, lane), List.of()));
      packets.addAll(
          packetsByTarget.getOrDefault(new Target(operation, Packet.ALL_LANES), List.of()));
      packets.sort(Comparator.comparingInt(Packet::lane));
      return packets;
    });
  }
}
