package io.stagger.worker.pipeline.spill;

import io.stagger.worker.pipeline.proto.OutputSize;
import it.unimi.dsi.fastutil.ints.Int2LongMaps;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** Collects the pieces of one run of a task in segments. For one thread. */
public final class OutputWriter implements AutoCloseable {
  /** A partition is reported separately if it has this fraction of an output. */
  private static final int LARGE_PARTITION_DIVISOR = 16;

  private final OutputStore store;
  private final int phase;
  private final int task;
  private final int segmentBytes;
  private final Map<Integer, Output> outputs = new TreeMap<>();
  private final Set<Integer> omittedOutputs = new HashSet<>();
  private boolean isCommitted;

  OutputWriter(OutputStore store, int phase, int task) {
    this.store = store;
    this.phase = phase;
    this.task = task;
    segmentBytes = store.getSegmentBytes();
  }

  public void writePiece(int output, int partition, byte[] bytes, int offset, int length)
      throws IOException {
    outputs.computeIfAbsent(output, Output::new).writePiece(partition, bytes, offset, length);
  }

  /** Marks an output that the task has written, and this copy lacks. */
  public void omitOutput(int output) {
    omittedOutputs.add(output);
  }

  /** Replaces the task's outputs in the store, and returns their sizes. */
  public List<OutputSize> commitOutputs() throws IOException {
    Map<Integer, List<Segment>> segmentsByOutput = new TreeMap<>();
    for (Output output : outputs.values()) {
      output.flushSegment();
      segmentsByOutput.put(output.index, output.segments);
    }
    store.addTask(phase, task, segmentsByOutput, omittedOutputs);
    isCommitted = true;
    return outputs.values().stream().map(Output::measureSize).toList();
  }

  /** Discards the pieces, unless they are committed. */
  @Override
  public void close() {
    for (Output output : outputs.values()) {
      store.returnBuffer(output.buffer);
      if (!isCommitted) {
        store.freeSegments(output.segments);
      }
    }
  }

  private final class Output {
    final int index;
    final List<Segment> segments = new ArrayList<>();
    final IntArrayList partitions = new IntArrayList();
    final IntArrayList offsets = IntArrayList.of(0);
    byte[] buffer = store.takeBuffer();
    int byteCount;
    boolean isSorted = true;

    Output(int index) {
      this.index = index;
    }

    void writePiece(int partition, byte[] bytes, int offset, int length) throws IOException {
      if (length > segmentBytes - byteCount) {
        flushSegment();
      }
      if (length > segmentBytes) {
        byte[] piece = offset == 0 ? bytes : Arrays.copyOfRange(bytes, offset, offset + length);
        addSegment(new int[] {partition}, new int[] {0, length}, piece);
        return;
      }
      buffer = growBuffer(buffer, byteCount + length);
      System.arraycopy(bytes, offset, buffer, byteCount, length);
      isSorted &= partitions.isEmpty() || partitions.topInt() <= partition;
      byteCount += length;
      partitions.add(partition);
      offsets.add(byteCount);
    }

    void flushSegment() throws IOException {
      if (!isSorted) {
        addSortedSegment();
      } else if (!partitions.isEmpty()) {
        addSegment(partitions.toIntArray(), offsets.toIntArray(), buffer);
      }
      partitions.clear();
      offsets.size(1);
      byteCount = 0;
      isSorted = true;
    }

    private void addSortedSegment() throws IOException {
      long[] order = new long[partitions.size()];
      Arrays.setAll(order, piece -> (long) partitions.getInt(piece) << Integer.SIZE | piece);
      Arrays.sort(order);
      int[] sortedPartitions = new int[order.length];
      int[] sortedOffsets = new int[order.length + 1];
      byte[] sorted = growBuffer(store.takeBuffer(), byteCount);
      for (int rank = 0; rank < order.length; rank++) {
        int piece = (int) order[rank];
        int length = offsets.getInt(piece + 1) - offsets.getInt(piece);
        System.arraycopy(buffer, offsets.getInt(piece), sorted, sortedOffsets[rank], length);
        sortedPartitions[rank] = partitions.getInt(piece);
        sortedOffsets[rank + 1] = sortedOffsets[rank] + length;
      }
      addSegment(sortedPartitions, sortedOffsets, sorted);
      store.returnBuffer(sorted);
    }

    private void addSegment(int[] piecePartitions, int[] pieceOffsets, byte[] bytes)
        throws IOException {
      segments.add(store.createSegment(phase, index, piecePartitions, pieceOffsets, bytes));
    }

    private byte[] growBuffer(byte[] bytes, int minLength) {
      return bytes.length >= minLength
          ? bytes
          : Arrays.copyOf(bytes, Math.min(segmentBytes, 2 * minLength));
    }

    OutputSize measureSize() {
      int firstPartition = Integer.MAX_VALUE;
      int lastPartition = 0;
      long totalBytes = 0;
      Int2LongOpenHashMap bytesByPartition =
          new Int2LongOpenHashMap(segments.getFirst().partitions().length);
      for (Segment segment : segments) {
        int[] piecePartitions = segment.partitions();
        firstPartition = Math.min(firstPartition, piecePartitions[0]);
        lastPartition = Math.max(lastPartition, piecePartitions[piecePartitions.length - 1]);
        totalBytes += segment.offsets()[piecePartitions.length];
        for (int piece = 0; piece < piecePartitions.length; piece++) {
          bytesByPartition.addTo(
              piecePartitions[piece], segment.offsets()[piece + 1] - segment.offsets()[piece]);
        }
      }
      OutputSize.Builder size =
          OutputSize.newBuilder()
              .setOutput(index)
              .setFirstPartition(firstPartition)
              .setLastPartition(lastPartition);
      long otherBytes = totalBytes;
      for (var partition : Int2LongMaps.fastIterable(bytesByPartition)) {
        if (partition.getLongValue() > totalBytes / LARGE_PARTITION_DIVISOR) {
          size.addLargePartitions(partition.getIntKey())
              .addLargePartitionBytes(partition.getLongValue());
          otherBytes -= partition.getLongValue();
        }
      }
      return size.setOtherBytes(otherBytes).build();
    }
  }
}
