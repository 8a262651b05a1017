package io.stagger.worker.fixedpoint.exchange;

import static java.util.Objects.requireNonNull;

import io.stagger.api.fixedpoint.FixedPointJob;
import io.stagger.api.graph.ColumnReader;
import io.stagger.worker.fixedpoint.kernel.Contributions;
import io.stagger.worker.fixedpoint.proto.StreamVersion;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * All inbound streams of a member or of a relay in one view. Together they cover each source
 * partition exactly once. Methods run on the event loop, and return phases that do the decoding.
 *
 * <p>The staleness rule is also the flow control: no sender gets more than a few rounds ahead of
 * this receiver's own published round.
 */
public final class InboundStreams {
  static final int TARGETS_ROUND = -1;
  private static final int WORK_PER_VALUE = 2;

  /** At most one stream in this many may be late when a round starts. */
  private static final int LATE_STREAM_RATIO = 4;

  private record Message(StreamVersion version, ByteBuffer payload) {}

  /** The result of consuming messages. {@code vectors} is valid once {@code decoding} has run. */
  public record Inputs(Phase decoding, List<Contributions> vectors, Totals totals) {}

  private static final class Stream {
    final Queue<Message> pending = new ArrayDeque<>();
    int receivedRound = TARGETS_ROUND;
    @Nullable Totals totals;
    @Nullable Message frozen;
  }

  private final FixedPointJob job;
  private final int[] senders;
  private final int maxStaleness;
  private final Stream[] streams;
  private final List<Contributions> vectors;
  private int frozenCount;
  private boolean started;

  /** {@code senders} is ascending. */
  public InboundStreams(FixedPointJob job, int[] senders, int maxStaleness) {
    this.job = job;
    this.senders = senders;
    this.maxStaleness = maxStaleness;
    streams = new Stream[senders.length];
    Arrays.setAll(streams, _ -> new Stream());
    vectors = createEmptyVectors();
  }

  private List<Contributions> createEmptyVectors() {
    return new ArrayList<>(
        Collections.nCopies(senders.length, new Contributions(new int[0], new double[0])));
  }

  public void addMessage(int sender, StreamVersion version, ByteBuffer payload) {
    Stream stream = streams[Arrays.binarySearch(senders, sender)];
    if (version.getFrozen()) {
      stream.frozen = new Message(version, payload);
      frozenCount++;
    } else {
      stream.pending.add(new Message(version, payload));
      stream.receivedRound = version.getRound();
    }
  }

  /**
   * Returns the greatest round that most streams have reached and that none trails by more than the
   * maximum staleness, or -1 until every stream has a version. Round 0 is never skipped, so all
   * members get the same first totals. Afterward, the member that is furthest behind can always
   * run.
   */
  public int getReadyRound() {
    int[] rounds = new int[streams.length];
    for (int index = 0; index < rounds.length; index++) {
      rounds[index] = streams[index].receivedRound;
    }
    Arrays.sort(rounds);
    int lateCount = Math.min(rounds.length - 1, Math.ceilDiv(rounds.length, LATE_STREAM_RATIO));
    return started ? Math.min(rounds[lateCount], rounds[0] + maxStaleness) : Math.min(rounds[0], 0);
  }

  boolean hasStreamAt(int round) {
    for (Stream stream : streams) {
      if (stream.receivedRound == round) {
        return true;
      }
    }
    return false;
  }

  /** Consumes the newest versions. With no staleness, it leaves those after {@code round}. */
  public Inputs takeVersions(int round) {
    List<List<Message>> taken = new ArrayList<>();
    List<Totals> totals = new ArrayList<>();
    for (Stream stream : streams) {
      List<Message> messages = new ArrayList<>();
      while (!stream.pending.isEmpty()
          && ((started && maxStaleness > 0)
              || stream.pending.element().version().getRound() <= round)) {
        messages.add(stream.pending.remove());
      }
      if (!messages.isEmpty()) {
        stream.totals = Totals.ofVersion(messages.getLast().version());
      }
      taken.add(messages);
      totals.add(requireNonNull(stream.totals));
    }
    started = true;
    Phase decoding = new Phase(taken.size(), index -> decodeVersions(index, taken.get(index)));
    return new Inputs(decoding, vectors, Totals.reduce(job, totals));
  }

  private long decodeVersions(int index, List<Message> messages) {
    int next = 0;
    if (!messages.isEmpty() && messages.getFirst().version().getRound() == TARGETS_ROUND) {
      int[] targets = new ColumnReader(messages.get(next++).payload()).readInts();
      vectors.set(index, new Contributions(targets, new double[targets.length]));
    }
    double[] values = vectors.get(index).values();
    while (next < messages.size()) {
      ValueCodec.decode(messages.get(next++).payload(), values);
    }
    return (long) WORK_PER_VALUE * values.length * messages.size();
  }

  public boolean hasAllFrozen() {
    return frozenCount == streams.length;
  }

  /** Consumes the frozen message of every stream. {@link #takeVersions} must have run before. */
  public Inputs takeFrozen() {
    List<ByteBuffer> payloads = new ArrayList<>();
    List<Totals> totals = new ArrayList<>();
    for (Stream stream : streams) {
      Message message = requireNonNull(stream.frozen);
      payloads.add(message.payload());
      totals.add(Totals.ofVersion(message.version()));
      stream.frozen = null;
    }
    frozenCount = 0;
    List<Contributions> frozenVectors = createEmptyVectors();
    Phase decoding =
        new Phase(
            payloads.size(),
            index -> {
              double[] values = RawValues.decode(payloads.get(index));
              frozenVectors.set(index, new Contributions(vectors.get(index).targets(), values));
              return values.length;
            });
    return new Inputs(decoding, frozenVectors, Totals.reduce(job, totals));
  }
}
