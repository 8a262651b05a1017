package io.stagger.coordinator.http;

import io.stagger.api.result.ElementType;
import io.stagger.api.result.ResultCodec;
import io.stagger.api.result.ResultPart;
import io.stagger.client.StreamedBody;
import io.stagger.formats.npy.NpyHeader;
import java.io.InputStream;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.function.IntFunction;

/**
 * An array of a result as a {@code .npy} file. It holds one block at a time, and so reads each
 * twice: to find the shape and the order of the slices, and to send them.
 */
final class StreamedArray extends InputStream {
  private record Slice(
      int blockIndex,
      int partIndex,
      long firstRow,
      int rowCount,
      int columnCount,
      ElementType type) {}

  private final IntFunction<Optional<MemorySegment>> blockReader;
  private final Iterator<Slice> slices;
  private ByteBuffer unreadBytes;

  private StreamedArray(
      IntFunction<Optional<MemorySegment>> blockReader, byte[] header, List<Slice> slices) {
    this.blockReader = blockReader;
    this.slices = slices.iterator();
    unreadBytes = ByteBuffer.wrap(header);
  }

  /**
   * Returns nothing unless the blocks have the whole array {@code name}.
   *
   * @param blockReader returns the block with an index, or nothing after the last
   */
  static Optional<StreamedBody> openArray(
      String name, IntFunction<Optional<MemorySegment>> blockReader) {
    List<Slice> slices = listSlices(name, blockReader);
    long rowCount = 0;
    boolean isWhole = !slices.isEmpty();
    for (Slice slice : slices) {
      isWhole &= slice.firstRow() == rowCount;
      rowCount += slice.rowCount();
    }
    if (!isWhole) {
      return Optional.empty();
    }
    Slice first = slices.getFirst();
    long[] shape =
        first.columnCount() == 0
            ? new long[] {rowCount}
            : new long[] {rowCount, first.columnCount()};
    byte[] header = NpyHeader.encode(first.type(), shape);
    long valueBytes = rowCount * Math.max(1, first.columnCount()) * first.type().getByteSize();
    return Optional.of(
        new StreamedBody(
            header.length + valueBytes, new StreamedArray(blockReader, header, slices)));
  }

  @Override
  public int read() {
    return advanceToUnreadBytes() ? Byte.toUnsignedInt(unreadBytes.get()) : -1;
  }

  @Override
  public int read(byte[] target, int offset, int length) {
    if (length > 0 && !advanceToUnreadBytes()) {
      return -1;
    }
    int count = Math.min(length, unreadBytes.remaining());
    unreadBytes.get(target, offset, count);
    return count;
  }

  /** Returns false at the end of the file. */
  private boolean advanceToUnreadBytes() {
    while (!unreadBytes.hasRemaining() && slices.hasNext()) {
      Slice slice = slices.next();
      MemorySegment block = blockReader.apply(slice.blockIndex()).orElseThrow();
      unreadBytes =
          ResultCodec.decode(block).get(slice.partIndex()).values().content().asByteBuffer();
    }
    return unreadBytes.hasRemaining();
  }

  /** Returns the slices in the order of their rows. */
  private static List<Slice> listSlices(
      String name, IntFunction<Optional<MemorySegment>> blockReader) {
    List<Slice> slices = new ArrayList<>();
    for (int blockIndex = 0; ; blockIndex++) {
      Optional<MemorySegment> block = blockReader.apply(blockIndex);
      if (block.isEmpty()) {
        slices.sort(Comparator.comparingLong(Slice::firstRow));
        return slices;
      }
      List<ResultPart> parts = ResultCodec.decode(block.get());
      for (int partIndex = 0; partIndex < parts.size(); partIndex++) {
        if (parts.get(partIndex) instanceof ResultPart.ArraySlice slice
            && slice.name().equals(name)) {
          slices.add(
              new Slice(
                  blockIndex,
                  partIndex,
                  slice.firstRow(),
                  slice.getRowCount(),
                  slice.columnCount(),
                  slice.values().type()));
        }
      }
    }
  }
}
