package io.stagger.benchmarks.preemption;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stagger.benchmarks.page.PageWorkload;
import io.stagger.benchmarks.preemption.Timetable.Action;
import io.stagger.benchmarks.preemption.Timetable.Event;
import java.time.Duration;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TimetableTest {
  private static final Duration DURATION = Duration.ofSeconds(1000);

  @ParameterizedTest
  @CsvSource({"250, 40000, 25", "32, 312500, 3", "16, 100000, 2"})
  void losesOneWorkerInEachIntervalAndHalfAPoolOnce(
      int slotCount, long intervalMillis, int minBurstSize) {
    for (long seed = 1; seed <= 20; seed++) {
      Timetable timetable =
          slotCount == 16
              ? Timetable.forOneMachine(16, seed, 1)
              : createTimetable(slotCount, seed, 1);
      List<Event> losses = selectEvents(timetable.listEvents(DURATION), Action.LOSS);

      assertThat(losses)
          .filteredOn(loss -> loss.timeMillis() % intervalMillis == 0)
          .extracting(Event::timeMillis)
          .doesNotHaveDuplicates()
          .hasSize((int) (DURATION.toMillis() / intervalMillis));
      List<Event> burst =
          losses.stream().filter(loss -> loss.timeMillis() % intervalMillis != 0).toList();
      assertThat(burst).hasSizeBetween(minBurstSize, minBurstSize + slotCount % 5 / 2);
      assertThat(burst.stream().map(loss -> List.of(loss.timeMillis(), loss.slot() % 5)).distinct())
          .hasSize(1);
      assertThat(burst.getFirst().timeMillis()).isBetween(60_000L, 180_000L);
    }
  }

  @Test
  void notifiesThreeInFourAndReplacesEach() {
    List<Event> events = createTimetable(250, 1, 1).listEvents(Duration.ofSeconds(1100));
    // The burst and 23 single losses.
    List<Event> losses = selectEvents(events, Action.LOSS).subList(0, 48);

    assertThat(losses)
        .allMatch(loss ->
            events.contains(new Event(loss.timeMillis() + 60_000, Action.JOIN, loss.slot())));
    assertThat(losses)
        .filteredOn(loss ->
            events.contains(new Event(loss.timeMillis() - 30_000, Action.NOTICE, loss.slot())))
        .hasSize(36);
  }

  @ParameterizedTest
  @CsvSource({"2", "6", "32", "250", "1000"})
  void keepsEachSlotInOrderAndOneCopyOfEachShard(int slotCount) {
    for (long seed = 1; seed <= 10; seed++) {
      Timetable timetable = createTimetable(slotCount, seed, 1);
      List<Event> events = timetable.listEvents(DURATION);
      Map<Integer, Action> lastActions = new HashMap<>();
      for (Event event : events) {
        Action last = lastActions.getOrDefault(event.slot(), Action.JOIN);
        assertThat(event.timeMillis()).isNotNegative();
        assertThat(event.action() == Action.JOIN).isEqualTo(last == Action.LOSS);
        assertThat(event.action()).isNotEqualTo(last);
        lastActions.put(event.slot(), event.action());
      }
      Set<Integer> drawnSlots = lastActions.keySet();
      assertThat(drawnSlots).isNotEmpty();
      assertThat(timetable.inputHolders()).noneMatch(drawnSlots::containsAll);
    }
  }

  @Test
  void dependsOnTheSeedButNotOnTheDuration() {
    List<Event> events = createTimetable(250, 1, 1).listEvents(Duration.ofSeconds(250));

    assertThat(createTimetable(250, 1, 1).listEvents(DURATION))
        .startsWith(events.toArray(Event[]::new));
    assertThat(createTimetable(250, 2, 1).listEvents(Duration.ofSeconds(250))).isNotEqualTo(events);
  }

  @Test
  void scalesAllTimes() {
    assertThat(createTimetable(250, 1, 2).listEvents(DURATION.multipliedBy(2)))
        .isEqualTo(
            createTimetable(250, 1, 1).listEvents(DURATION).stream()
                .map(event -> new Event(2 * event.timeMillis(), event.action(), event.slot()))
                .toList());
    assertThatThrownBy(() -> createTimetable(250, 1, 0)).hasMessageContaining("--time-scale");
  }

  private static Timetable createTimetable(int slotCount, long seed, double timeScale) {
    var slots = new BitSet();
    slots.set(0, slotCount);
    return Timetable.forMachines(
        slotCount, PageWorkload.listShardHolders(slotCount, slots, 2), seed, timeScale);
  }

  private static List<Event> selectEvents(List<Event> events, Action action) {
    return events.stream().filter(event -> event.action() == action).toList();
  }
}
