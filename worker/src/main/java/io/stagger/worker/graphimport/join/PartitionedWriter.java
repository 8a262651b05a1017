package io.stagger.worker.graphimport.join;

import io.stagger.worker.pipeline.TaskContext;
import it.unimi.dsi.fastutil.bytes.ByteArrays;
import it.unimi.dsi.fastutil.ints.IntArrayList;

/** Groups {@link IdRecords} by partition, and writes one piece for each when its buffer is full. */
final class PartitionedWriter {
  private static final int BUFFER_BYTES = 4 << 20;

  private final TaskContext context;
  private final int output;
  private final int partitionCount;
  private final IntArrayList partitions = new IntArrayList();
  private final byte[] integerId = new byte[Long.BYTES];
  private byte[] buffer = new byte[0];
  private byte[] grouped = new byte[0];
  private int byteCount;

  PartitionedWriter(TaskContext context, int output, int partitionCount) {
    this.context = context;
    this.output = output;
    this.partitionCount = partitionCount;
  }

  /** Adds a record to the bucket of {@code id}. */
  void addIntegerId(long id, long payload) {
    IdRecords.INT64.set(integerId, 0, id);
    addTextId(integerId, 0, Long.BYTES, payload);
  }

  /** Adds a record to the bucket of the id between {@code start} and {@code end}. */
  void addTextId(byte[] text, int start, int end, long payload) {
    int offset = appendRecord(text, start, end, payload);
    partitions.add(
        (int) Math.unsignedMultiplyHigh(IdRecords.hashId(buffer, offset), partitionCount));
  }

  /** Adds a record whose id is the int32 {@code index} to {@code partition}. */
  void addIndex(int partition, int index, long payload) {
    IdRecords.INT32.set(integerId, 0, index);
    appendRecord(integerId, 0, Integer.BYTES, payload);
    partitions.add(partition);
  }

  void flushPieces() {
    int[] starts = new int[partitionCount + 1];
    for (int index = 0, offset = 0; index < partitions.size(); index++) {
      int end = IdRecords.getEnd(buffer, offset);
      starts[partitions.getInt(index) + 1] += end - offset;
      offset = end;
    }
    for (int partition = 0; partition < partitionCount; partition++) {
      starts[partition + 1] += starts[partition];
    }
    int[] ends = starts.clone();
    grouped = ByteArrays.grow(grouped, byteCount, 0);
    for (int index = 0, offset = 0; index < partitions.size(); index++) {
      int length = IdRecords.getEnd(buffer, offset) - offset;
      System.arraycopy(buffer, offset, grouped, ends[partitions.getInt(index)], length);
      ends[partitions.getInt(index)] += length;
      offset += length;
    }
    for (int partition = 0; partition < partitionCount; partition++) {
      if (ends[partition] > starts[partition]) {
        context.writePiece(
            output, partition, grouped, starts[partition], ends[partition] - starts[partition]);
      }
    }
    partitions.clear();
    byteCount = 0;
  }

  private int appendRecord(byte[] id, int start, int end, long payload) {
    if (byteCount >= BUFFER_BYTES) {
      flushPieces();
    }
    int offset = byteCount;
    byteCount += IdRecords.HEADER_BYTES + end - start;
    buffer = ByteArrays.grow(buffer, byteCount, offset);
    IdRecords.INT64.set(buffer, offset, payload);
    IdRecords.INT32.set(buffer, offset + Long.BYTES, end - start);
    System.arraycopy(id, start, buffer, offset + IdRecords.HEADER_BYTES, end - start);
    return offset;
  }
}
