package io.stagger.formats.parquet;

import io.stagger.formats.file.OpenSplit;
import java.util.ArrayDeque;
import java.util.Queue;
import org.apache.parquet.format.ColumnMetaData;
import org.jspecify.annotations.Nullable;

/**
 * Reads the batches of a column chunk, and retains at most {@code maxRetainedBytes} and one batch
 * between calls. If the page and the dictionary need more, it decodes the batches that fit, drops
 * the decoder, and later reads those pages again. See journal/bugs/wide-parquet-exhausts-heap.md.
 */
final class BoundedChunkReader {
  private final OpenSplit file;
  private final ParquetLeaf leaf;
  private final ColumnMetaData chunk;
  private final long maxRetainedBytes;
  private final Queue<CompactBatch> decodedBatches = new ArrayDeque<>();
  private @Nullable PageDecoder decoder;

  /** Where the next decoder starts. */
  private PageDecoder.Cursor cursor;

  BoundedChunkReader(
      OpenSplit file, ParquetLeaf leaf, ColumnMetaData chunk, long maxRetainedBytes) {
    this.file = file;
    this.leaf = leaf;
    this.chunk = chunk;
    this.maxRetainedBytes = maxRetainedBytes;
    cursor = PageDecoder.Cursor.createAtStart(chunk);
  }

  /** Replaces the entries of {@code batch}. */
  void readBatch(ValueBatch batch) {
    if (decodedBatches.isEmpty()) {
      if (decoder == null) {
        decoder = new PageDecoder(file, leaf, chunk, cursor, maxRetainedBytes / 4);
      }
      decoder.readBatch(batch);
      if (decoder.getRetainedBytes() <= maxRetainedBytes) {
        return;
      }
      long decodedBytes = enqueueBatch(batch);
      while (batch.count > 0 && decodedBytes < maxRetainedBytes) {
        decoder.readBatch(batch);
        decodedBytes += enqueueBatch(batch);
      }
      cursor = decoder.getCursor();
      decoder = null;
    }
    decodedBatches.remove().copyTo(batch);
  }

  /** Returns the size of the copy in bytes. */
  private long enqueueBatch(ValueBatch batch) {
    CompactBatch copy = new CompactBatch(leaf, batch);
    decodedBatches.add(copy);
    return copy.getRetainedBytes();
  }
}
