package io.stagger.worker.fixedpoint.exchange;

import io.stagger.api.fixedpoint.FixedPointJob;
import io.stagger.api.graph.ColumnWriter;
import io.stagger.worker.fixedpoint.kernel.Contributions;
import io.stagger.worker.fixedpoint.kernel.Kernel;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Combines several vectors' contributions to some ranges of vertices, for one receiver. Every call
 * must pass vectors with the same targets in the same order.
 */
final class OutboundStream {
  /** Targets are merged in a bit set of this many vertices, which stays in the L2 cache. */
  private static final int CHUNK_VERTICES = 1 << 21;

  /** A run of one input's entries, and the index of each one's target in the stream. */
  private record Segment(int input, int from, int[] slots) {}

  private final Kernel kernel;
  private final int[] rangeBounds;
  private final List<Segment> segments = new ArrayList<>();
  private double[] sentValues = new double[0];
  private int targetCount;

  /** {@code rangeBounds} has the inclusive start and exclusive end of each range, ascending. */
  OutboundStream(Kernel kernel, int[] rangeBounds) {
    this.kernel = kernel;
    this.rangeBounds = rangeBounds;
  }

  /** Finds the distinct targets of the stream and encodes them. Call once, before the others. */
  ByteBuffer encodeTargets(List<Contributions> inputs) {
    IntArrayList targets = new IntArrayList();
    for (int i = 0; i < rangeBounds.length; i += 2) {
      for (long from = rangeBounds[i]; from < rangeBounds[i + 1]; from += CHUNK_VERTICES) {
        int length = (int) Math.min(CHUNK_VERTICES, rangeBounds[i + 1] - from);
        mergeChunk(inputs, new TargetSet((int) from, length), targets);
      }
    }
    targetCount = targets.size();
    sentValues = new double[targetCount];
    return new ColumnWriter().writeInts(targets.elements(), 0, targetCount).toBuffer();
  }

  private void mergeChunk(List<Contributions> inputs, TargetSet chunk, IntArrayList targets) {
    int firstSegment = segments.size();
    for (int index = 0; index < inputs.size(); index++) {
      Contributions input = inputs.get(index);
      int from = input.findLowerBound(chunk.firstVertex);
      int to = input.findLowerBound(chunk.endVertex);
      if (from < to) {
        segments.add(new Segment(index, from, Arrays.copyOfRange(input.targets(), from, to)));
        chunk.addAll(segments.getLast().slots());
      }
    }
    chunk.appendTo(targets);
    for (Segment segment : segments.subList(firstSegment, segments.size())) {
      chunk.replaceByRank(segment.slots());
    }
  }

  ByteBuffer encodeVersion(List<Contributions> inputs, boolean exact, double negligibleChange) {
    FixedPointJob job = kernel.getJob();
    return !exact && job.isContraction() && job.getFixedRoundCount() == 0
        ? ValueCodec.encodeQuantized(combineInputs(inputs), sentValues, negligibleChange)
        : ValueCodec.encodeExact(combineInputs(inputs), sentValues);
  }

  ByteBuffer encodeFrozen(List<Contributions> inputs) {
    return RawValues.encode(combineInputs(inputs));
  }

  int getTargetCount() {
    return targetCount;
  }

  private double[] combineInputs(List<Contributions> inputs) {
    double[] combined = new double[targetCount];
    Arrays.fill(combined, kernel.getJob().getIdentity());
    for (Segment segment : segments) {
      int[] slots = segment.slots();
      double[] values = inputs.get(segment.input()).values();
      kernel.scatterValues(values, segment.from(), slots.length, slots, 0, 0, combined);
    }
    return combined;
  }

  /** A bit set of targets that gives each one's position in the stream. */
  private static final class TargetSet {
    final int firstVertex;
    final int endVertex;
    private final long[] words;
    private final int[] firstRanks;

    TargetSet(int firstVertex, int length) {
      this.firstVertex = firstVertex;
      endVertex = firstVertex + length;
      words = new long[Math.ceilDiv(length, Long.SIZE)];
      firstRanks = new int[words.length];
    }

    void addAll(int[] targets) {
      for (int target : targets) {
        words[(target - firstVertex) >>> 6] |= 1L << (target - firstVertex);
      }
    }

    void appendTo(IntArrayList targets) {
      for (int index = 0; index < words.length; index++) {
        firstRanks[index] = targets.size();
        for (long word = words[index]; word != 0; word &= word - 1) {
          targets.add(firstVertex + index * Long.SIZE + Long.numberOfTrailingZeros(word));
        }
      }
    }

    void replaceByRank(int[] targets) {
      for (int i = 0; i < targets.length; i++) {
        int offset = targets[i] - firstVertex;
        long lowerBits = words[offset >>> 6] & ((1L << offset) - 1);
        targets[i] = firstRanks[offset >>> 6] + Long.bitCount(lowerBits);
      }
    }
  }
}
