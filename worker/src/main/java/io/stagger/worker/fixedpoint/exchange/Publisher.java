package io.stagger.worker.fixedpoint.exchange;

import io.stagger.worker.fixedpoint.kernel.Contributions;
import io.stagger.worker.fixedpoint.kernel.Kernel;
import io.stagger.worker.fixedpoint.proto.StreamVersion;
import java.nio.ByteBuffer;
import java.util.Collection;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.LongToDoubleFunction;
import java.util.function.Supplier;

/**
 * All outbound streams of a member or of its relay. Methods run on the event loop, and return
 * phases that do the encoding. {@link #sendMessages} follows those phases.
 */
public final class Publisher {
  /** Delivers one message of a stream, in the current view. */
  @FunctionalInterface
  public interface Sender {
    void send(int receiver, StreamVersion.Builder version, ByteBuffer payload);
  }

  private final Kernel kernel;
  private final int partCount;
  private final Sender sender;
  private final SortedMap<Integer, OutboundStream> streams = new TreeMap<>();
  private SortedMap<Integer, List<VertexRange>> ranges = new TreeMap<>();

  /** A version of a stream has {@code partCount} parts, which threads encode in parallel. */
  public Publisher(Kernel kernel, int partCount, Sender sender) {
    this.partCount = partCount;
    this.kernel = kernel;
    this.sender = sender;
  }

  /** Keeps the streams to the receivers in {@code nextRanges}, and closes the others. */
  public void enterView(SortedMap<Integer, List<VertexRange>> nextRanges) {
    for (int receiver : ranges.keySet()) {
      if (!nextRanges.containsKey(receiver)) {
        streams.remove(receiver);
        sender.send(receiver, StreamVersion.newBuilder().setClosed(true), ByteBuffer.allocate(0));
      }
    }
    ranges = nextRanges;
    for (int receiver : ranges.keySet()) {
      streams.computeIfAbsent(receiver, _ -> new OutboundStream(kernel));
    }
  }

  public boolean hasStreams() {
    return !streams.isEmpty();
  }

  /** Returns the first phase of a view. It calls {@code sourceGroups} on compute threads. */
  public Phase prepareLayout(Supplier<List<List<Contributions>>> sourceGroups) {
    List<OutboundStream> current = List.copyOf(streams.values());
    List<List<VertexRange>> currentRanges = List.copyOf(ranges.values());
    return new Phase(
        current.size(),
        index -> current.get(index).encodeLayout(currentRanges.get(index), sourceGroups.get()));
  }

  /**
   * The phase calls {@code step} on compute threads, with the number of values in all streams. A
   * step of 0 gives an exact version.
   */
  public Phase prepareVersion(int round, LongToDoubleFunction step) {
    List<OutboundStream> current = List.copyOf(streams.values());
    return new Phase(
        current.size() * partCount,
        item ->
            current
                .get(item / partCount)
                .encodeVersion(
                    round, step.applyAsDouble(countTargets(current)), item % partCount, partCount));
  }

  /**
   * Encodes the exact {@code sourceGroups} of a snapshot, which have the targets of the layout's.
   */
  public Phase prepareFrozen(Supplier<List<List<Contributions>>> sourceGroups) {
    return Phase.of(
        List.copyOf(streams.values()), stream -> stream.encodeFrozen(sourceGroups.get()));
  }

  /** Returns the number of values in all streams. Call while no batch runs. */
  public long countTargets() {
    return countTargets(streams.values());
  }

  private static long countTargets(Collection<OutboundStream> streams) {
    long count = 0;
    for (OutboundStream stream : streams) {
      count += stream.getTargetCount();
    }
    return count;
  }

  /** Sends what the phases have encoded. */
  public void sendMessages(Totals totals) {
    StreamVersion common = totals.toVersion().build();
    streams.forEach((receiver, stream) ->
        stream.drainOutbox(message ->
            sender.send(
                receiver, common.toBuilder().mergeFrom(message.header()), message.payload())));
  }
}
