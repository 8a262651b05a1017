package io.stagger.testing.promises;

import static org.assertj.core.api.Assertions.assertThat;

import io.stagger.client.model.Sync;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HistoryTest {
  @Test
  void hasTheSeedOfItsRecording(@TempDir Path directory) throws IOException {
    History history = History.inDirectory(directory);
    var plan =
        new JobPlan(
            "seed861-fault-free", Workload.KMEANS_SEEDED, Sync.BARRIER, JobPlan.Source.DATASET);
    history.appendEvent(new Event.Call(Event.Operation.SUBMIT, 0, 1, plan, null, null, null));

    assertThat(History.inDirectory(directory).readSeed()).isEqualTo(861);
  }
}
