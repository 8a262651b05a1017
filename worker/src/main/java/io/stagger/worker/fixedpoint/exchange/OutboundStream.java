package io.stagger.worker.fixedpoint.exchange;

import io.stagger.api.graph.ColumnWriter;
import io.stagger.worker.fixedpoint.kernel.Contributions;
import io.stagger.worker.fixedpoint.proto.Section;
import it.unimi.dsi.fastutil.bytes.ByteArrays;
import it.unimi.dsi.fastutil.doubles.DoubleArrays;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * The sending side of a stream: the combination of some sources' contributions to the vertices of
 * one destination. One thread at a time uses it.
 */
final class OutboundStream {
  /** Each version would otherwise allocate, and so write to memory, 17 bytes for each value. */
  private static final class Scratch {
    double[] values = new double[0];
    byte[] bytes = new byte[0];
  }

  private static final ThreadLocal<Scratch> SCRATCH = ThreadLocal.withInitial(Scratch::new);

  private final int destination;

  /** The start and the end of each of the destination's vertex ranges. */
  private final int[] vertexRanges;

  /** Triples of a source's index and a range of its targets. */
  private final IntArrayList sourceRanges = new IntArrayList();

  private ByteBuffer encodedTargets = ByteBuffer.allocate(0);
  private double[] held = new double[0];
  private boolean hasLayout;

  /** The worker that holds the last version, or -1 if the next one starts the stream. */
  private int holder = -1;

  OutboundStream(int destination, int[] vertexRanges) {
    this.destination = destination;
    this.vertexRanges = vertexRanges;
  }

  int getDestination() {
    return destination;
  }

  boolean hasSameVertices(OutboundStream other) {
    return Arrays.equals(vertexRanges, other.vertexRanges);
  }

  boolean isEmpty() {
    return held.length == 0;
  }

  void invalidateLayout() {
    hasLayout = false;
  }

  /** Makes the next version start the stream again. */
  void closeStream() {
    holder = -1;
  }

  /** Fills in {@code section} for the next version, and returns its payload. */
  ByteBuffer encodeVersion(
      Publisher.Sources sources,
      double identity,
      int receiver,
      Precision precision,
      Section.Builder section) {
    if (!hasLayout) {
      computeLayout(sources);
    }
    boolean isFirst = holder != receiver;
    holder = receiver;
    int passCount = isFirst ? precision.firstPassCount() : precision.passCount();
    Scratch scratch = SCRATCH.get();
    scratch.values = DoubleArrays.grow(scratch.values, held.length, 0);
    scratch.bytes =
        ByteArrays.grow(
            scratch.bytes,
            encodedTargets.remaining() + VersionCodec.computeMaxBytes(held.length, passCount),
            0);
    Arrays.fill(scratch.values, 0, held.length, identity);
    for (int index = 0; index < sourceRanges.size(); index += 3) {
      int source = sourceRanges.getInt(index);
      Contributions vector = sources.vectors().get(source);
      int from = sourceRanges.getInt(index + 1);
      int to = sourceRanges.getInt(index + 2);
      if (passCount == 0) {
        vector.scatterRange(from, to, sources.slots().get(source), 0, scratch.values);
      } else {
        vector.scatterApproximately(from, to, sources.slots().get(source), 0, scratch.values);
      }
    }
    ByteBuffer output = ByteBuffer.wrap(scratch.bytes).order(ByteOrder.LITTLE_ENDIAN);
    if (isFirst) {
      Arrays.fill(held, 0);
      output.put(encodedTargets.duplicate());
      section.setTargetBytes(output.position());
    }
    VersionCodec.encodeVersion(scratch.values, held, passCount, output);
    if (passCount == 0) {
      section.setChecksum(VersionCodec.computeChecksum(scratch.values, held.length));
    }
    section
        .setDestination(destination)
        .setValueCount(held.length)
        .setPassCount(passCount)
        .setByteCount(output.position());
    return ByteBuffer.wrap(Arrays.copyOf(scratch.bytes, output.position()));
  }

  /** Finds the union of the sources' targets. The stream continues if that has not changed. */
  private void computeLayout(Publisher.Sources sources) {
    hasLayout = true;
    sourceRanges.clear();
    IntArrayList targets = new IntArrayList(held.length);
    for (int index = 0; index < vertexRanges.length; index += 2) {
      addVertexRange(sources, vertexRanges[index], vertexRanges[index + 1], targets);
    }
    ByteBuffer encoded =
        new ColumnWriter(2L * targets.size()).writeInts(targets.toIntArray()).toBuffer();
    if (!encoded.equals(encodedTargets)) {
      encodedTargets = ByteBuffer.allocate(encoded.remaining()).put(encoded).flip();
      held = new double[targets.size()];
      holder = -1;
    }
  }

  private void addVertexRange(Publisher.Sources sources, int start, int end, IntArrayList targets) {
    long[] bitmap = new long[Math.ceilDiv(end - start, Long.SIZE)];
    int firstTriple = sourceRanges.size();
    for (int source = 0; source < sources.vectors().size(); source++) {
      Contributions contributions = sources.vectors().get(source);
      int from = contributions.countTargetsBelow(start);
      int to = contributions.countTargetsBelow(end);
      if (from < to) {
        sourceRanges.add(source);
        sourceRanges.add(from);
        sourceRanges.add(to);
        markTargets(contributions.getTargets(), from, to, start, bitmap);
      }
    }
    int[] firstSlots = listMarkedTargets(bitmap, start, targets);
    for (int index = firstTriple; index < sourceRanges.size(); index += 3) {
      int source = sourceRanges.getInt(index);
      assignSlots(
          sources.vectors().get(source).getTargets(),
          sourceRanges.getInt(index + 1),
          sourceRanges.getInt(index + 2),
          start,
          bitmap,
          firstSlots,
          sources.slots().get(source));
    }
  }

  private static void markTargets(int[] targets, int from, int to, int start, long[] bitmap) {
    for (int index = from; index < to; index++) {
      int bit = targets[index] - start;
      bitmap[bit >>> 6] |= 1L << bit;
    }
  }

  /** Returns the size that {@code targets} had before each word of {@code bitmap}. */
  private static int[] listMarkedTargets(long[] bitmap, int start, IntArrayList targets) {
    int[] firstSlots = new int[bitmap.length];
    for (int word = 0; word < bitmap.length; word++) {
      firstSlots[word] = targets.size();
      for (long bits = bitmap[word]; bits != 0; bits &= bits - 1) {
        targets.add(start + word * Long.SIZE + Long.numberOfTrailingZeros(bits));
      }
    }
    return firstSlots;
  }

  private static void assignSlots(
      int[] targets, int from, int to, int start, long[] bitmap, int[] firstSlots, int[] slots) {
    for (int index = from; index < to; index++) {
      int bit = targets[index] - start;
      slots[index] = firstSlots[bit >>> 6] + Long.bitCount(bitmap[bit >>> 6] & ((1L << bit) - 1));
    }
  }
}
