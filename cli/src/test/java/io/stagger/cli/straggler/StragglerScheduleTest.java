package io.stagger.cli.straggler;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class StragglerScheduleTest {
  private static final List<String> WORKER_IDS =
      IntStream.range(0, 800).mapToObj(index -> "worker-" + index).toList();

  @Test
  void machinesAgreeWithinEachInterval() {
    StragglerSchedule schedule = StragglerSchedule.ROTATING;
    assertThat(schedule.drawSlowWorkers(WORKER_IDS, 1, 5000))
        .hasSize(8)
        .isEqualTo(schedule.drawSlowWorkers(WORKER_IDS.reversed(), 1, 9999))
        .isNotEqualTo(schedule.drawSlowWorkers(WORKER_IDS, 1, 10_000));
  }

  @Test
  void keepsAtLeastTwoPersistentStragglers() {
    List<String> workerIds = WORKER_IDS.subList(0, 24);
    assertThat(StragglerSchedule.PERSISTENT.drawSlowWorkers(workerIds, 1, 0))
        .hasSize(2)
        .isEqualTo(StragglerSchedule.PERSISTENT.drawSlowWorkers(workerIds, 1, 60_000));
  }
}
