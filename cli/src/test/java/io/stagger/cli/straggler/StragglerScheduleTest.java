package io.stagger.cli.straggler;

import static io.stagger.cli.straggler.StragglerSchedule.DRAW_INTERVAL;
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
    assertThat(schedule.drawSlowWorkers(WORKER_IDS, 1, 5000, DRAW_INTERVAL))
        .hasSize(8)
        .isEqualTo(schedule.drawSlowWorkers(WORKER_IDS.reversed(), 1, 9999, DRAW_INTERVAL))
        .isNotEqualTo(schedule.drawSlowWorkers(WORKER_IDS, 1, 10_000, DRAW_INTERVAL));
  }

  @Test
  void keepsAtLeastTwoPersistentStragglers() {
    List<String> workerIds = WORKER_IDS.subList(0, 24);
    assertThat(StragglerSchedule.PERSISTENT.drawSlowWorkers(workerIds, 1, 0, DRAW_INTERVAL))
        .hasSize(2)
        .isEqualTo(
            StragglerSchedule.PERSISTENT.drawSlowWorkers(workerIds, 1, 60_000, DRAW_INTERVAL));
  }
}
