package io.stagger.worker.fixedpoint.exchange;

import io.stagger.worker.fixedpoint.kernel.Contributions;
import io.stagger.worker.fixedpoint.kernel.Kernel;
import io.stagger.worker.fixedpoint.proto.StreamVersion;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.SortedMap;

/** All outbound streams of a member or of a relay in one view. */
public final class Publisher {
  private static final int WORK_PER_VALUE = 8;

  /** A change below this share of the residual per edge waits for a later version. */
  private static final double NEGLIGIBLE_SHARE = 0.25;

  /** Delivers one message of a stream. */
  @FunctionalInterface
  public interface Sender {
    void send(int receiver, StreamVersion.Builder version, ByteBuffer payload);
  }

  private final List<Integer> receivers;
  private final List<OutboundStream> streams;
  private final Sender sender;
  private final boolean exactStart;
  private boolean opened;

  /**
   * {@code rangeBounds} has the start and the end of each vertex range, by receiver. {@code
   * exactStart} forbids quantizing the first version.
   */
  public Publisher(
      Kernel kernel, SortedMap<Integer, int[]> rangeBounds, boolean exactStart, Sender sender) {
    this.exactStart = exactStart;
    this.sender = sender;
    receivers = List.copyOf(rangeBounds.keySet());
    streams =
        rangeBounds.values().stream().map(bounds -> new OutboundStream(kernel, bounds)).toList();
  }

  /**
   * Returns the next version of every stream. The first one is whole and lists the targets.
   *
   * @param meanResidual the job's residual per edge, or infinity if it is unknown
   */
  public Publication prepareVersion(List<Contributions> inputs, int round, double meanResidual) {
    double negligibleChange = Double.isFinite(meanResidual) ? NEGLIGIBLE_SHARE * meanResidual : 0;
    Publication publication =
        new Publication(inputs, opened ? Kind.NEXT : Kind.FIRST, round, negligibleChange);
    opened = true;
    return publication;
  }

  /** Returns the exact contributions of a snapshot. A version must have been prepared before. */
  public Publication prepareFrozen(List<Contributions> inputs) {
    return new Publication(inputs, Kind.FROZEN, 0, 0);
  }

  private enum Kind {
    FIRST,
    NEXT,
    FROZEN
  }

  /** One message for each receiver: encode on compute threads, then send on the event loop. */
  public final class Publication {
    private final List<Contributions> inputs;
    private final Kind kind;
    private final int round;
    private final double negligibleChange;
    private final ByteBuffer[] targetPayloads = new ByteBuffer[streams.size()];
    private final ByteBuffer[] valuePayloads = new ByteBuffer[streams.size()];

    private Publication(List<Contributions> inputs, Kind kind, int round, double negligibleChange) {
      this.negligibleChange = negligibleChange;
      this.inputs = inputs;
      this.kind = kind;
      this.round = round;
    }

    public Phase createEncodingPhase() {
      return new Phase(streams.size(), this::encodeStream);
    }

    private long encodeStream(int index) {
      OutboundStream stream = streams.get(index);
      valuePayloads[index] =
          switch (kind) {
            case FIRST -> {
              targetPayloads[index] = stream.encodeTargets(inputs);
              yield stream.encodeVersion(inputs, exactStart, 0);
            }
            case NEXT -> stream.encodeVersion(inputs, /* exact= */ false, negligibleChange);
            case FROZEN -> stream.encodeFrozen(inputs);
          };
      return (long) WORK_PER_VALUE * stream.getTargetCount();
    }

    public void send(Totals totals) {
      StreamVersion.Builder header =
          totals.toVersion().setRound(round).setFrozen(kind == Kind.FROZEN);
      for (int index = 0; index < receivers.size(); index++) {
        if (kind == Kind.FIRST) {
          sender.send(
              receivers.get(index),
              StreamVersion.newBuilder().setRound(InboundStreams.TARGETS_ROUND),
              targetPayloads[index]);
        }
        sender.send(receivers.get(index), header, valuePayloads[index]);
      }
    }
  }
}
