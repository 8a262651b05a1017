package io.stagger.testing.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.stagger.coordinator.metadata.JobTable;
import io.stagger.transport.proto.JobSpec;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The inode of an input changes during every attempt, and its modification time stays. */
class ChangeTimeScenarioTest extends RecomputeScenario {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anImportCompletesDuringRepeatedChmod(boolean hasPoints) throws IOException {
    startCluster(3, LARGE_MEMORY_BYTES);
    JobSpec.Builder spec = hasPoints ? attachCentroids(kMeans.createSpec()) : workload.createSpec();
    Path input = Path.of(spec.getInput().getLocation());
    setSlowdown(20);
    String jobId = submitJob(spec);

    for (int step = 0; step < 3_000 && !getRecord(jobId).getAccepted(); step++) {
      runAfterChmod(input);
    }

    assertThat(getRecord(jobId).getAccepted()).isTrue();
    assertThat(getRecord(jobId).getStages(0).getView().getAttemptCount()).isGreaterThan(2);
  }

  @Test
  void anImportFailsDuringRepeatedHiddenWrites() throws IOException {
    startCluster(3, LARGE_MEMORY_BYTES);
    Path input = Path.of(workload.createSpec().getInput().getLocation());
    FileTime modifiedTime = Files.getLastModifiedTime(input);
    setSlowdown(20);
    writeMiddleRow(input, 0, modifiedTime);
    String jobId = submitJob(workload.createSpec());

    for (int step = 1; step < 3_000 && JobTable.isActive(getRecord(jobId)); step++) {
      // The listing itself refuses a file whose content differs between two hosts.
      if (getRecord(jobId).getStages(0).getAttempt().getNextSequence() > 0) {
        writeMiddleRow(input, step, modifiedTime);
      }
      runAfterChmod(input);
    }

    assertThat(getRecord(jobId).getFailure().getMessage()).contains("two imports");
  }

  /** The samples of a listing omit that row. */
  private static void writeMiddleRow(Path input, int version, FileTime modifiedTime)
      throws IOException {
    String padding = "1 2\n".repeat(5_000);
    Files.writeString(input, padding + (10_000 + version) + " 1\n" + padding.repeat(4));
    Files.setLastModifiedTime(input, modifiedTime);
  }

  /** The file system's clock has a granularity of milliseconds, so this waits for its next tick. */
  private void runAfterChmod(Path input) throws IOException {
    Object changeTime = Files.getAttribute(input, "unix:ctime");
    while (Files.getAttribute(input, "unix:ctime").equals(changeTime)) {
      Files.setPosixFilePermissions(input, Files.getPosixFilePermissions(input));
    }
    simulator.runFor(Duration.ofMillis(5));
  }
}
