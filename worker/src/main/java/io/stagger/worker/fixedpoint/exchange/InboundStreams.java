package io.stagger.worker.fixedpoint.exchange;

import static java.util.Objects.requireNonNull;

import io.stagger.api.fixedpoint.FixedPointJob;
import io.stagger.worker.fixedpoint.kernel.Contributions;
import io.stagger.worker.fixedpoint.proto.StreamVersion;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * All inbound streams of a member or of its relay. Those of one view together cover each source
 * partition exactly once. Methods run on the event loop, and return phases that do the decoding.
 *
 * <p>The staleness rule is also the flow control: no sender gets more than a few rounds ahead of
 * this receiver's own published round.
 */
public final class InboundStreams {
  /** At most one stream in this many may be late when a round starts. */
  private static final int LATE_STREAM_RATIO = 4;

  /** Consumed versions. The other methods are valid once {@link #createDecoding} has run. */
  public static final class Inputs {
    private final List<StreamDecoder> decoders;
    private final Totals totals;

    private Inputs(List<StreamDecoder> decoders, Totals totals) {
      this.decoders = decoders;
      this.totals = totals;
    }

    public Totals getTotals() {
      return totals;
    }

    public Phase createDecoding() {
      return Phase.of(decoders, StreamDecoder::decodeMessages);
    }

    public List<Contributions> listVectors() {
      List<Contributions> vectors = new ArrayList<>();
      decoders.forEach(decoder -> vectors.addAll(decoder.getVectors()));
      return vectors;
    }

    public double getMedianStep() {
      double[] steps = new double[decoders.size()];
      Arrays.setAll(steps, index -> decoders.get(index).getStep());
      Arrays.sort(steps);
      return steps[(steps.length - 1) / 2];
    }
  }

  /** The exact contributions of a snapshot. {@code decoding} fills in each stream's vectors. */
  public record FrozenInputs(Phase decoding, List<List<Contributions>> vectors, Totals totals) {
    public List<Contributions> listVectors() {
      return vectors.stream().flatMap(List::stream).toList();
    }
  }

  /** The state of a stream in the current view. */
  private static final class Stream {
    final StreamDecoder decoder;
    final Queue<StreamMessage> pending = new ArrayDeque<>();
    int receivedRound = StreamMessage.LAYOUT_ROUND;
    int receivedPartCount;
    @Nullable Totals totals;
    @Nullable Totals frozenTotals;

    Stream(StreamDecoder decoder) {
      this.decoder = decoder;
    }

    void consumeMessage() {
      StreamMessage message = pending.remove();
      decoder.addMessage(message);
      if (!message.header().getFrozen()) {
        totals = Totals.ofVersion(message.header());
      }
    }
  }

  private final FixedPointJob job;
  private final int maxStaleness;
  private final Map<Integer, StreamDecoder> decoders = new HashMap<>();
  private final Map<Integer, Stream> streams = new LinkedHashMap<>();
  private int frozenCount;
  private boolean started;

  public InboundStreams(FixedPointJob job, int maxStaleness) {
    this.job = job;
    this.maxStaleness = maxStaleness;
  }

  /** Expects a layout and then versions from each of the ascending {@code senders}. */
  public void enterView(int[] senders) {
    streams.values().forEach(stream -> stream.pending.forEach(stream.decoder::addMessage));
    streams.clear();
    for (int sender : senders) {
      streams.put(sender, new Stream(getDecoder(sender)));
    }
    frozenCount = 0;
    started = false;
  }

  private StreamDecoder getDecoder(int sender) {
    return decoders.computeIfAbsent(sender, _ -> new StreamDecoder());
  }

  /**
   * A message that is not of the {@code currentView} only keeps the two ends of its stream equal.
   */
  public void addMessage(
      int sender, StreamVersion version, ByteBuffer payload, boolean currentView) {
    StreamMessage message = new StreamMessage(version, payload);
    if (version.getClosed()) {
      decoders.remove(sender);
      streams.computeIfPresent(sender, (_, _) -> new Stream(getDecoder(sender)));
    } else if (!currentView || version.getObsolete()) {
      getDecoder(sender).addMessage(message);
    } else {
      Stream stream = requireNonNull(streams.get(sender));
      stream.pending.add(message);
      if (version.getFrozen()) {
        stream.frozenTotals = Totals.ofVersion(version);
        frozenCount++;
      } else if (++stream.receivedPartCount >= version.getPartCount()) {
        stream.receivedPartCount = 0;
        stream.receivedRound = version.getRound();
      }
    }
  }

  /**
   * Returns the greatest round that most streams have reached and that none trails by more than the
   * maximum staleness, or -1 until every stream has a version. Round 0 is never skipped, so all
   * members get the same first totals. Afterward, the member that is furthest behind can always
   * run.
   */
  public int getReadyRound() {
    int[] rounds = new int[streams.size()];
    int count = 0;
    for (Stream stream : streams.values()) {
      rounds[count++] = stream.receivedRound;
    }
    Arrays.sort(rounds);
    int lateCount = Math.min(rounds.length - 1, Math.ceilDiv(rounds.length, LATE_STREAM_RATIO));
    return started ? Math.min(rounds[lateCount], rounds[0] + maxStaleness) : Math.min(rounds[0], 0);
  }

  boolean hasStreamAt(int round) {
    for (Stream stream : streams.values()) {
      if (stream.receivedRound == round) {
        return true;
      }
    }
    return false;
  }

  /** Consumes the newest versions. With no staleness, it leaves those after {@code round}. */
  public Inputs takeVersions(int round) {
    List<StreamDecoder> current = new ArrayList<>();
    List<Totals> totals = new ArrayList<>();
    for (Stream stream : streams.values()) {
      while (!stream.pending.isEmpty()
          && ((started && maxStaleness > 0)
              || stream.pending.element().header().getRound() <= round)) {
        stream.consumeMessage();
      }
      stream.decoder.releaseMessages();
      current.add(stream.decoder);
      totals.add(requireNonNull(stream.totals));
    }
    started = true;
    return new Inputs(current, Totals.reduce(job, totals));
  }

  public boolean hasAllFrozen() {
    return frozenCount == streams.size();
  }

  /** Consumes the frozen message of every stream, and the versions on which it depends. */
  public FrozenInputs takeFrozen() {
    List<StreamDecoder> current = new ArrayList<>();
    List<Totals> totals = new ArrayList<>();
    for (Stream stream : streams.values()) {
      while (stream.pending.stream().anyMatch(message -> message.header().getFrozen())) {
        stream.consumeMessage();
      }
      stream.decoder.releaseMessages();
      current.add(stream.decoder);
      totals.add(requireNonNull(stream.frozenTotals));
      stream.frozenTotals = null;
    }
    frozenCount = 0;
    List<List<Contributions>> vectors =
        new ArrayList<>(Collections.nCopies(current.size(), List.of()));
    Phase decoding =
        new Phase(
            current.size(),
            index -> {
              long work = current.get(index).decodeMessages();
              vectors.set(index, current.get(index).takeFrozenVectors());
              return work;
            });
    return new FrozenInputs(decoding, vectors, Totals.reduce(job, totals));
  }
}
