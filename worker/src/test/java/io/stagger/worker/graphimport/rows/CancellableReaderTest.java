package io.stagger.worker.graphimport.rows;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import io.stagger.formats.edge.EdgeBatch;
import io.stagger.formats.edge.EdgeReader;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;

class CancellableReaderTest {
  private final CancellableReader reader = new CancellableReader();
  private final List<String> calls = new ArrayList<>();

  @Test
  void opensAndClosesEachSplitOnce() {
    assertThat(readBatch(() -> calls.size() == 1)).isTrue();
    assertThat(readBatch(() -> true)).isFalse();
    assertThat(readBatch(() -> true)).isTrue();
    reader.cancel();

    assertThat(calls).containsExactly("open", "read", "read", "close", "open", "read", "close");
  }

  @Test
  void cancelsWithoutWaitingForBlockedRead() {
    readBatch(() -> CompletableFuture.runAsync(reader::cancel).thenApply(_ -> true).join());

    assertThat(readBatch(() -> true)).isFalse();
    assertThat(calls).containsExactly("open", "read", "close");
  }

  @Test
  void closesReaderThatThrows() {
    BooleanSupplier failingRead =
        () -> {
          throw new IllegalStateException();
        };

    assertThatIllegalStateException().isThrownBy(() -> readBatch(failingRead));
    assertThat(calls).containsExactly("open", "close");
  }

  /** A split that this call opens runs {@code onRead} for each of its batches. */
  private boolean readBatch(BooleanSupplier onRead) {
    return reader.readBatch(() -> openReader(onRead), new EdgeBatch(), _ -> {});
  }

  private EdgeReader openReader(BooleanSupplier onRead) {
    calls.add("open");
    return new EdgeReader() {
      @Override
      public boolean read(EdgeBatch batch) {
        boolean hasRows = onRead.getAsBoolean();
        calls.add("read");
        return hasRows;
      }

      @Override
      public void close() {
        calls.add("close");
      }
    };
  }
}
