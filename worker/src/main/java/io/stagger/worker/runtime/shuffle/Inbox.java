package io.stagger.worker.runtime.shuffle;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** Reassembles the packets that one exchange delivers to the threads of a worker. */
final class Inbox implements FragmentSink {
  private record Target(int operation, int thread) {}

  private record Route(int sourceThread, Target target) {}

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
    Target target = new Target(fragment.operation(), fragment.targetThread());
    ByteBuffer content = fragment.content();
    if (content.remaining() < fragment.packetLength()) {
      Route route = new Route(fragment.sourceThread(), target);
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
    Packet packet = new Packet(fragment.sourceThread(), content);
    Consumer<Packet> consumer = consumersByTarget.get(target);
    if (consumer == null) {
      packetsByTarget.computeIfAbsent(target, _ -> new ArrayList<>()).add(packet);
    } else {
      consumer.accept(packet);
    }
  }

  /** Passes the earlier and later packets of {@code thread} to {@code consumer}, and keeps none. */
  void streamPackets(int operation, int thread, Consumer<Packet> consumer) {
    Target target = new Target(operation, thread);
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

  /** Returns the packets for {@code thread} by source thread, once all have arrived. */
  CompletableFuture<List<Packet>> awaitPackets(int operation, int thread) {
    return completion.thenApply(_ -> {
      List<Packet> packets =
          new ArrayList<>(packetsByTarget.getOrDefault(new Target(operation, thread), List.of()));
      packets.addAll(
          packetsByTarget.getOrDefault(new Target(operation, Packet.ALL_THREADS), List.of()));
      packets.sort(Comparator.comparingInt(Packet::thread));
      return packets;
    });
  }
}
