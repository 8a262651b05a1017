package io.stagger.worker.graphimport.rows;

import io.stagger.formats.edge.EdgeBatch;
import io.stagger.formats.edge.EdgeReader;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the reader of a split open between compute tasks. A read can block for as long as its
 * storage does, so cancellation does not wait for it.
 */
public final class CancellableReader {
  /** The open reader, unless a read is using it. The thread that removes it owns it. */
  private final AtomicReference<@Nullable EdgeReader> idleReader = new AtomicReference<>();

  private volatile boolean cancelled;

  /**
   * Fills {@code batch} from the open split, or else from the result of {@code opener}. Returns
   * false at the end of that split, and after {@link #cancel}. One thread at a time calls this.
   *
   * @param onExhausted gets the reader after its last row, before it is closed
   */
  boolean readBatch(
      Supplier<EdgeReader> opener, EdgeBatch batch, Consumer<EdgeReader> onExhausted) {
    EdgeReader reader = idleReader.getAndSet(null);
    if (reader == null) {
      if (cancelled) {
        return false;
      }
      reader = opener.get();
    }
    boolean hasRows = false;
    try {
      hasRows = reader.read(batch);
      if (!hasRows) {
        onExhausted.accept(reader);
      }
    } finally {
      idleReader.set(reader);
      if (!hasRows || cancelled) {
        closeIdleReader();
      }
    }
    return hasRows;
  }

  /** Closes the open reader now, or when its running read returns. */
  public void cancel() {
    cancelled = true;
    closeIdleReader();
  }

  private void closeIdleReader() {
    EdgeReader reader = idleReader.getAndSet(null);
    if (reader != null) {
      reader.close();
    }
  }
}
