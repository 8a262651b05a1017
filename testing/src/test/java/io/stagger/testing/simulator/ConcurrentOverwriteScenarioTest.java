package io.stagger.testing.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.stagger.coordinator.proto.JobView;
import io.stagger.transport.proto.ExportSpec;
import io.stagger.transport.proto.JobSpec;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** A job lists an output while an export replaces it. */
class ConcurrentOverwriteScenarioTest extends OutputInputScenario {
  @Test
  void aListingOfTheReplacedGenerationIsRepeated() {
    exportResult();
    int repeatedCount = 0;
    for (int delayMillis = 0; delayMillis < 15; delayMillis++) {
      ExportSpec.Builder export =
          ExportSpec.newBuilder()
              .setSourceJobId(sourceJob.getId())
              .setLocation(getLocation("out"))
              .putAllOptions(exportOptions);
      String exportId = submitJob(JobSpec.newBuilder().setExport(export));
      simulator.runFor(Duration.ofMillis(delayMillis));

      JobView job = runOnTable("ranks");

      assertThat(awaitEnd(exportId).hasFailure()).isFalse();
      System.err.println(
          +delayMillis + " " + job.getStages(0).getAttemptCount() + job.getFailure().getMessage());
      if (job.hasFailure()) {
        // A listing between two machines' renames, or a read after them, finds no whole input.
        assertThat(job.getFailure().getMessage()).doesNotContain("a later export has replaced");
      } else {
        assertHasRowsOfTables(job, 1);
        repeatedCount += job.getStages(0).getAttemptCount() > 1 ? 1 : 0;
      }
    }
    assertThat(repeatedCount).isPositive();
  }
}
