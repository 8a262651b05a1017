package io.stagger.worker.pipeline.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import io.stagger.worker.pipeline.spill.OutputStore;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TaskMemoryTest {
  @ParameterizedTest
  @CsvSource({"1000, reserved, ended", "1001, ended, reserved"})
  void onlyALargeReservationWaitsForTheOtherRuns(
      long byteCount, String firstEvent, String secondEvent, @TempDir Path directory)
      throws Exception {
    List<String> events = new CopyOnWriteArrayList<>();
    try (var store = new OutputStore(directory, 1000)) {
      var memory = new TaskMemory(store, 1000);
      memory.startRun();
      Thread hubThread =
          Thread.ofPlatform()
              .start(() -> {
                memory.startRun();
                memory.reserveBytes(byteCount);
                events.add("reserved");
                memory.endRun();
              });
      while (hubThread.isAlive() && hubThread.getState() != Thread.State.WAITING) {
        Thread.sleep(1);
      }
      events.add("ended");
      memory.endRun();
      hubThread.join();
    }

    assertThat(events).containsExactly(firstEvent, secondEvent);
  }
}
