package io.stagger.coordinator.core.scheduling;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.stagger.transport.proto.StageProgress;
import java.util.function.IntUnaryOperator;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The stage rebuilds its caches in 20 s. The workers change after 60 s. */
class SwitchBenefitTest {
  private static final int SLOT_COUNT = 250;
  private static final int CHANGE_SECOND = 60;
  private static final int NEVER = -1;

  @ParameterizedTest
  @CsvSource({
    // The workers double: at once, unless that is near the end.
    "0.5, 600, 0",
    "0.5, 200, 0",
    "0.5, 120, -1",
    // They grow by a quarter: at once, or after the loss equals the cost.
    "0.2, 600, 0",
    "0.2, 400, 102",
    // One worker joins 250.
    "0.004, 600, -1"
  })
  void addedWorkersGetAGridIfTheRestOfTheJobPaysForIt(
      double lostFraction, int jobSeconds, int expectedDelaySeconds) {
    assertThat(findSwitchDelay(lostFraction, jobSeconds, _ -> NEVER))
        .isEqualTo(expectedDelaySeconds);
  }

  @ParameterizedTest
  @CsvSource({"0.125, 163", "0, 489"})
  void aVacancyWaitsForItsReplacementHoweverLongTheJobIs(
      double lostFraction, int expectedDelaySeconds) {
    assertThat(findSwitchDelay(lostFraction, 1_000, _ -> 0)).isEqualTo(expectedDelaySeconds);
  }

  @ParameterizedTest
  @CsvSource({"40", "90"})
  void consecutiveVacanciesDoNotAddUp(int vacancySeconds) {
    assertThat(findSwitchDelay(0, 1_000, second -> second / vacancySeconds)).isEqualTo(NEVER);
  }

  private static int findSwitchDelay(
      double lostFraction, int jobSeconds, IntUnaryOperator vacantSlotAtSecond) {
    SwitchBenefit benefit = new SwitchBenefit(SLOT_COUNT, 0);
    for (int second = 1; second < jobSeconds; second++) {
      benefit.recordProgress(
          StageProgress.newBuilder()
              .setFraction((double) second / jobSeconds)
              .setCacheRebuildNanos(SECONDS.toNanos(20))
              .build(),
          SECONDS.toNanos(second));
      boolean hasChanged = second >= CHANGE_SECOND;
      int vacantSlot = hasChanged ? vacantSlotAtSecond.applyAsInt(second) : NEVER;
      benefit.updateLoss(
          hasChanged ? lostFraction : 0, slot -> slot != vacantSlot, SECONDS.toNanos(second));
      if (benefit.isWorthwhile()) {
        return second - CHANGE_SECOND;
      }
    }
    return NEVER;
  }
}
