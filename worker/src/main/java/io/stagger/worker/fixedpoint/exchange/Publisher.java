package io.stagger.worker.fixedpoint.exchange;

import io.stagger.worker.fixedpoint.kernel.Contributions;
import io.stagger.worker.fixedpoint.proto.Section;
import io.stagger.worker.runtime.Messenger;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntUnaryOperator;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** The streams that leave a relay, or the partitions of one origin on one worker. */
public final class Publisher {
  /** {@code slots} has the index in its stream of each target of each of {@code vectors}. */
  record Sources(List<? extends Contributions> vectors, List<int[]> slots) {}

  /** Sections for one worker, with their payloads in the same order. */
  public record Batch(int receiver, List<Section> sections, ByteBuffer payload) {}

  private final int node;
  private final double identity;
  private final Routes routes;
  private List<OutboundStream> streams = List.of();
  private int[] shards = new int[0];
  private Sources sources = new Sources(List.of(), List.of());
  private int coveredCount;

  /** {@code node} is the relay, or any of the partitions. */
  public Publisher(int node, Routes routes, double identity) {
    this.node = node;
    this.routes = routes;
    this.identity = identity;
  }

  /** Sets the shard of each partition. The streams to unchanged shards continue. */
  public void setShards(int[] newShards) {
    if (Arrays.equals(shards, newShards)) {
      return;
    }
    shards = newShards;
    Map<Integer, OutboundStream> previous = new HashMap<>();
    streams.forEach(stream -> previous.put(stream.getDestination(), stream));
    streams =
        routes.createStreams(node, shards).stream()
            .map(created -> {
              OutboundStream existing = previous.getOrDefault(created.getDestination(), created);
              return existing.hasSameVertices(created) ? existing : created;
            })
            .toList();
  }

  /** Sets the contributions to publish, which are those of {@code coveredCount} partitions. */
  public void setSources(List<? extends Contributions> vectors, int coveredCount) {
    this.coveredCount = coveredCount;
    if (!vectors.equals(sources.vectors())) {
      sources =
          new Sources(
              vectors,
              vectors.stream().map(vector -> new int[vector.getTargets().length]).toList());
      streams.forEach(OutboundStream::invalidateLayout);
    }
  }

  /**
   * Returns the tasks that encode the next version of the streams.
   *
   * @param owners gives the worker of a node, or -1 for a node that reads the sources itself
   * @param isExchange false to omit the streams to relays and the empty streams
   */
  public List<Supplier<Batch>> planVersion(
      IntUnaryOperator owners, boolean isExchange, Precision precision, int threadCount) {
    Map<Integer, List<OutboundStream>> streamsByReceiver = new TreeMap<>();
    for (OutboundStream stream : streams) {
      int receiver = owners.applyAsInt(stream.getDestination());
      if (receiver < 0) {
        stream.closeStream();
      } else if (isExchange || !(routes.isRelay(stream.getDestination()) || stream.isEmpty())) {
        streamsByReceiver.computeIfAbsent(receiver, _ -> new ArrayList<>()).add(stream);
      }
    }
    List<Supplier<Batch>> tasks = new ArrayList<>();
    streamsByReceiver.forEach((receiver, all) -> {
      int batchSize =
          Math.ceilDiv(all.size(), Math.ceilDiv(2 * threadCount - 1, streamsByReceiver.size()));
      int batchCount = Math.ceilDiv(all.size(), batchSize);
      for (int first = 0; first < batchCount; first++) {
        List<OutboundStream> batch =
            IntStream.iterate(first, index -> index < all.size(), index -> index + batchCount)
                .mapToObj(all::get)
                .toList();
        tasks.add(() -> encodeBatch(receiver, batch, precision));
      }
    });
    // Otherwise all senders would serve the same receiver last.
    Collections.rotate(tasks, routes.getOrigin(node));
    return tasks;
  }

  private Batch encodeBatch(int receiver, List<OutboundStream> batch, Precision precision) {
    List<Section> sections = new ArrayList<>();
    List<ByteBuffer> payloads = new ArrayList<>();
    for (OutboundStream stream : batch) {
      Section.Builder section =
          Section.newBuilder().setOrigin(routes.getOrigin(node)).setCoveredCount(coveredCount);
      payloads.add(stream.encodeVersion(sources, identity, receiver, precision, section));
      sections.add(section.build());
    }
    return new Batch(receiver, sections, Messenger.concatenateBuffers(payloads));
  }
}
