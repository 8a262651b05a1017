package io.stagger.worker.fixedpoint.unit;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The local indexes of the vertices of one unit to which one source has edges: one or more
 * ascending runs, which may repeat an index. Its bytes are varints: the count, the unit's vertex
 * count, and then the gaps modulo that count.
 */
public final class TargetList extends Payload {
  /** Null until it is used, so that a sender or a standby keeps only the encoding. */
  private volatile int @Nullable [] decodedTargets;

  private TargetList(int unit, int source, byte[] bytes) {
    super(unit, source, bytes);
  }

  /** Encodes a range of {@code targets}, which exceed their local indexes by {@code base}. */
  static TargetList encodeTargets(
      int unit, int source, int[] targets, int from, int to, int base, int vertexCount) {
    ByteCursor output =
        new ByteCursor(
            new byte
                [ByteCursor.countVarintBytes(vertexCount) * (to - from)
                    + 2 * ByteCursor.MAX_VARINT_BYTES
                    + 1]);
    output.writeVarint(to - from);
    output.writeVarint(vertexCount);
    output.writeGaps(targets, from, to, base, vertexCount);
    return new TargetList(unit, source, Arrays.copyOf(output.getBytes(), output.getOffset()));
  }

  public static ByteBuffer encodeFrame(List<TargetList> lists) {
    return encodePayloads(lists);
  }

  public static List<TargetList> decodeFrame(ByteBuffer frame) {
    return decodePayloads(frame, TargetList::new);
  }

  public int getTargetCount() {
    return new ByteCursor(getBytes()).readVarint();
  }

  public boolean isEmpty() {
    return getTargetCount() == 0;
  }

  /** Returns the local indexes, which the caller must not modify. */
  int[] getTargets() {
    int[] targets = decodedTargets;
    if (targets == null) {
      targets = decodeTargets();
      decodedTargets = targets;
    }
    return targets;
  }

  int[] decodeTargets() {
    ByteCursor input = new ByteCursor(getBytes());
    int[] targets = new int[input.readVarint()];
    input.readGaps(targets, targets.length, input.readVarint());
    return targets;
  }
}
