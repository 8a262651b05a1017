package io.stagger.worker.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.stagger.simulation.SimulatedProcess;
import io.stagger.simulation.Simulator;
import io.stagger.storage.disk.FileDisk;
import io.stagger.transport.proto.HistoryPosition;
import io.stagger.worker.stage.ClockStep;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

class ClockHistoryTest {
  private static final long START_MILLIS = 1_800_000_000_000L;
  private static final long HOUR_MILLIS = Duration.ofHours(1).toMillis();
  private static final long YEAR_MILLIS = Duration.ofDays(365).toMillis();

  private final Simulator simulator = new Simulator(1);
  private HistoryPosition position = HistoryPosition.newBuilder().setNextScope(7).build();
  private FileDisk disk;
  private ClockHistory clock;

  @BeforeEach
  void openDisk(@TempDir Path directory) throws IOException {
    disk = FileDisk.open(directory);
    restartWorker();
  }

  @AfterEach
  void closeDisk() throws IOException {
    disk.close();
  }

  @Test
  void measuresAStepBetweenTwoProcessesOfOneBoot() throws IOException {
    addSample(1, 0, 0);
    restartWorker();
    addSample(1, 3 * HOUR_MILLIS, 2 * HOUR_MILLIS);
    restartWorker();

    assertThat(mayPrecedeStep(3 * HOUR_MILLIS)).isTrue();
    assertThat(mayPrecedeStep(3 * HOUR_MILLIS + 1)).isFalse();
    assertThat(clock.listSteps()).extracting(ClockStep::position).containsExactly(position);
  }

  @Test
  void findsAStepDuringAReboot() throws IOException {
    addSample(1, 0, 0);
    addSample(1, HOUR_MILLIS, HOUR_MILLIS);
    restartWorker();
    addSample(2, 60_000, 60_000);

    assertThat(mayPrecedeStep(HOUR_MILLIS + 20_000)).isTrue();
  }

  @Test
  void keepsTheLastReadingOfEachRecentBoot() throws IOException {
    addSample(0, 0, 0);
    for (int boot = 1; boot < 20; boot++) {
      long lastMillis = (boot - 1L) * (boot - 1) * HOUR_MILLIS;
      restartWorker();
      // A correction of the clock during the downtime would give the same reading.
      addSample(boot, 0, HOUR_MILLIS * boot * boot);
      restartWorker();

      assertThat(mayPrecedeStep(lastMillis)).isTrue();
      assertThat(mayPrecedeStep(lastMillis + 60_000)).isFalse();
    }
  }

  @Test
  @ExpectedToFail("A shorter downtime without a step gives the same readings.")
  void findsAStepDuringARebootThatIsShorterThanTheDowntime() throws IOException {
    addSample(1, 0, 0);
    restartWorker();
    // A shard is written after 2 hours, and the machine then boots with a clock 1 hour slow.
    addSample(2, 60_000, HOUR_MILLIS + 60_000);

    assertThat(mayPrecedeStep(2 * HOUR_MILLIS)).isTrue();
  }

  @Test
  @ExpectedToFail("A clock that was fast until the reboot gives the same readings.")
  void aRebootDoesNotOrderANewerShardBeforeARemoval() throws IOException {
    addSample(1, 0, 0);
    restartWorker();
    // While the worker is down, a machine is removed after 10 s and a shard is written after 20 s.
    addSample(2, 60_000, HOUR_MILLIS);

    assertThat(mayPrecedeStep(20_000)).isFalse();
  }

  @Test
  void aMoveToAMachineWithALongerUptimeIsNoStep() throws IOException {
    addSample(1, 0, 0);
    restartWorker();
    addSample(2, YEAR_MILLIS, HOUR_MILLIS);

    // Only the times that the first machine's clock had shown precede the move.
    assertThat(clock.listSteps())
        .extracting(ClockStep::peakMillis)
        .containsExactly(START_MILLIS + 30_000);
    assertThat(clock.getPreStepMillis()).isZero();
    assertThat(disk.listFiles()).hasSize(2);
  }

  @Test
  void aClockThatWasAYearFastMakesOnlyItsOwnReadingsAmbiguous() {
    addSample(1, 0, 0);
    addSample(1, 500, YEAR_MILLIS);
    addSample(1, 1_000, 1_000);

    assertThat(mayPrecedeStep(YEAR_MILLIS)).isTrue();
    assertThat(mayPrecedeStep(YEAR_MILLIS - HOUR_MILLIS)).isFalse();
    assertThat(mayPrecedeStep(2_000)).isFalse();
  }

  @Test
  void aStepBeforeTheFirstRegistrationGetsItsPosition() throws IOException {
    HistoryPosition firstPosition = position;
    position = HistoryPosition.getDefaultInstance();
    addSample(1, 0, HOUR_MILLIS);
    addSample(1, 500, 500);
    assertThat(clock.listSteps()).isEmpty();
    position = firstPosition;
    addSample(1, 1_000, 1_000);
    restartWorker();

    assertThat(clock.listSteps()).extracting(ClockStep::position).containsExactly(firstPosition);
  }

  @Test
  void smallStepsDoNotEvictALargeOne() {
    addSample(1, 0, HOUR_MILLIS);
    for (int index = 1; index < 20; index++) {
      addSample(1, 2_000L * index, 0);
    }

    assertThat(mayPrecedeStep(HOUR_MILLIS)).isTrue();
  }

  @Test
  void recoversAStepWhoseFileACrashHasLost() throws IOException {
    addSample(1, 0, HOUR_MILLIS);
    String earlierReading = disk.listFiles().getFirst();
    addSample(1, 500, 500);
    disk.deleteFile(disk.listFiles().getLast());
    disk.writeFile(earlierReading, 0, List.of());
    restartWorker();

    assertThat(disk.listFiles()).allMatch(name -> name.startsWith("clock-reading"));
    assertThat(mayPrecedeStep(HOUR_MILLIS)).isTrue();
  }

  private void restartWorker() throws IOException {
    clock = new ClockHistory(disk, new SimulatedProcess(simulator).createTaskPool(1));
    clock.loadFileNames(disk.listFiles(), position);
  }

  private void addSample(long bootId, long monotonicMillis, long relativeWallMillis) {
    clock.addSample(bootId, monotonicMillis, START_MILLIS + relativeWallMillis, position);
    simulator.runFor(Duration.ofSeconds(1));
  }

  private boolean mayPrecedeStep(long relativeMillis) {
    return clock.listSteps().stream()
        .anyMatch(step -> step.mayFollowWrite(START_MILLIS + relativeMillis));
  }
}
