package io.stagger.worker.runtime.shuffle;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.function.Consumer;

/**
 * Passes arriving packets to a consumer, in one compute task at a time. Confined to the event loop.
 */
final class PacketQueue {
  private final ShuffleThread thread;
  private final String taskName;
  private final Consumer<Packet> consumer;
  private final List<Packet> packets = new ArrayList<>();
  private CompletableFuture<?> lastTask = CompletableFuture.completedFuture(null);

  PacketQueue(ShuffleThread thread, String taskName, Consumer<Packet> consumer) {
    this.thread = thread;
    this.taskName = taskName;
    this.consumer = consumer;
  }

  void addPacket(Packet packet) {
    packets.add(packet);
    if (packets.size() == 1) {
      lastTask = lastTask.thenCompose(_ -> submitPackets());
    }
  }

  /** Returns a future that completes once the packets so far are consumed. */
  CompletableFuture<Void> awaitEmpty() {
    return CompletableFuture.allOf(lastTask);
  }

  private CompletableFuture<Object> submitPackets() {
    List<Packet> batch = List.copyOf(packets);
    packets.clear();
    return thread.compute(taskName, Executors.callable(() -> batch.forEach(consumer)));
  }
}
