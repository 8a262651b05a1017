package io.stagger.worker.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.stagger.storage.disk.FileDisk;
import io.stagger.transport.runtime.TaskPool;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class OutputLocationsTest {
  /** Runs no task, so that the locations stay in memory. */
  private static final class IdlePool implements TaskPool {
    @Override
    public int getThreadCount() {
      return 1;
    }

    @Override
    public <T> void submit(
        Callable<T> task, Consumer<T> onSuccess, Consumer<Throwable> onFailure) {}
  }

  @Test
  void remembersEveryLocationSinceABackup(@TempDir Path directory) throws IOException {
    var locations = new OutputLocations(FileDisk.open(directory), new IdlePool());

    locations.addLocations(IntStream.range(0, 5_000).mapToObj(index -> "/out-" + index).toList());

    assertThat(locations.listLocations().getLast()).isEqualTo("/out-0");
  }
}
