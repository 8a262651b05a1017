package io.stagger.formats.file;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** An open file. Not thread-safe. Sequential reads are the fastest. */
public interface ByteSource extends Closeable {
  /** Fills {@code target} from {@code position}. Stops early only at the end of the content. */
  void read(long position, ByteBuffer target) throws IOException;

  /** Fills the target at index i from {@code position + i * stride}, in any order. */
  default void readSlices(long position, long stride, List<ByteBuffer> targets) throws IOException {
    for (int index = 0; index < targets.size(); index++) {
      read(position + index * stride, targets.get(index));
    }
  }

  /**
   * Returns the end of the record at {@code start}, or null if {@code endReader} does. A remote
   * source remembers an end for the other readers of the same content.
   */
  default @Nullable Long findRecordEnd(long start, Supplier<@Nullable Long> endReader) {
    return endReader.get();
  }

  /**
   * Declares that the next reads go through the positions from {@code start} to {@code end} in
   * order, so a remote source may prefetch them. {@code end} may exceed the size.
   */
  default void declareSequentialRange(long start, long end) {}

  /**
   * Returns the start of the readable bytes before {@code position}, as of a partly fetched file.
   */
  default long findReadableStart(long position) {
    return 0;
  }

  @Override
  default void close() throws IOException {}
}
