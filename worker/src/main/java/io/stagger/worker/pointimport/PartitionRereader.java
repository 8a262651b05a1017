package io.stagger.worker.pointimport;

import io.stagger.transport.proto.BlockId;
import io.stagger.worker.pointimport.proto.ImportedPartition;
import io.stagger.worker.pointimport.proto.PointImportMessage;
import io.stagger.worker.runtime.Channel;
import io.stagger.worker.runtime.Topology;
import io.stagger.worker.stage.StageControl;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalInt;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * Reads a partition from the input again, on a live worker whose host has its files. As in the
 * first read, each thread has at most one partition that replication has not accepted.
 */
final class PartitionRereader {
  /** The input files, as this worker can read them. */
  interface Source {
    boolean canRead(int worker, ImportedPartition partition);

    /** Reads {@code partition} on this worker, and checks that its block is unchanged. */
    void rereadPartition(ImportedPartition partition, Consumer<MemorySegment> onContent);
  }

  private record Request(
      int reader, ImportedPartition partition, Consumer<MemorySegment> onContent) {}

  private final Topology topology;
  private final Channel<PointImportMessage> channel;
  private final StageControl control;
  private final Source source;
  private final Map<BlockId, Request> requests = new LinkedHashMap<>();
  private final Queue<Runnable> queuedReads = new ArrayDeque<>();
  private int permitCount;

  PartitionRereader(
      Topology topology, Channel<PointImportMessage> channel, StageControl control, Source source) {
    this.topology = topology;
    this.channel = channel;
    this.control = control;
    this.source = source;
    permitCount = Math.max(1, topology.getWorker(topology.getLocalWorker()).getThreadCount());
  }

  /**
   * Restarts the stage if no live worker can read {@code partition}. {@link #releasePermit} must
   * follow {@code onContent}, once there is memory for another partition.
   */
  void requestPartition(ImportedPartition partition, Consumer<MemorySegment> onContent) {
    queuedReads.add(() -> startRead(partition, onContent));
    startQueuedReads();
  }

  void releasePermit() {
    permitCount++;
    startQueuedReads();
  }

  private void startQueuedReads() {
    while (permitCount > 0 && !queuedReads.isEmpty()) {
      permitCount--;
      queuedReads.remove().run();
    }
  }

  private void startRead(ImportedPartition partition, Consumer<MemorySegment> onContent) {
    int localWorker = topology.getLocalWorker();
    OptionalInt reader =
        IntStream.range(0, topology.getWorkerCount())
            .map(distance -> (localWorker + distance) % topology.getWorkerCount())
            .filter(worker -> topology.isLive(worker) && source.canRead(worker, partition))
            .findFirst();
    if (reader.isEmpty()) {
      control.restartStage("a lost worker had the only copy of a partition");
    } else if (reader.getAsInt() == localWorker) {
      source.rereadPartition(partition, onContent);
    } else {
      requests.put(
          partition.getBlock().getId(), new Request(reader.getAsInt(), partition, onContent));
      channel.send(
          reader.getAsInt(), PointImportMessage.newBuilder().setRereadRequest(partition).build());
    }
  }

  void repeatRequestsToLostReaders() {
    for (Request request : List.copyOf(requests.values())) {
      if (!topology.isLive(request.reader())) {
        requests.remove(request.partition().getBlock().getId());
        startRead(request.partition(), request.onContent());
      }
    }
  }

  /** Takes a {@code reread_request} or a {@code reread_reply}. */
  void handleMessage(int sender, PointImportMessage message, ByteBuffer payload) {
    if (message.hasRereadRequest()) {
      ImportedPartition partition = message.getRereadRequest();
      PointImportMessage reply =
          PointImportMessage.newBuilder().setRereadReply(partition.getBlock().getId()).build();
      source.rereadPartition(
          partition, content -> channel.send(sender, reply, content.asByteBuffer()));
    } else {
      // The messenger delivers nothing from a lost reader, so each request has one reply.
      Objects.requireNonNull(requests.remove(message.getRereadReply()))
          .onContent()
          .accept(MemorySegment.ofBuffer(payload));
    }
  }
}
