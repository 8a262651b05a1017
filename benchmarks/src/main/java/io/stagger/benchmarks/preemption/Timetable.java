package io.stagger.benchmarks.preemption;

import static io.stagger.benchmarks.page.PageWorkload.POOL_COUNT;

import io.stagger.api.StaggerException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/**
 * When each worker is lost and replaced. It depends only on its components, so all machines agree.
 * A slot is the index of a worker and of its replacements.
 *
 * @param lossIntervalMillis between single losses, before {@code timeScale}
 * @param inputHolders the slots that hold each input shard. No engine can read a shard whose copies
 *     are all lost, so one holder of each is never drawn.
 * @param timeScale multiplies all times
 */
public record Timetable(
    int slotCount,
    long lossIntervalMillis,
    List<List<Integer>> inputHolders,
    long seed,
    double timeScale) {
  private static final long NOTICE_MILLIS = 30_000;
  private static final long REPLACEMENT_MILLIS = 60_000;
  private static final long EARLIEST_BURST_MILLIS = 60_000;
  private static final long LATEST_BURST_MILLIS = 180_000;
  private static final int LOSSES_PER_MISSING_NOTICE = 4;

  /** What happens to a slot. At equal times, the order is that of the constants. */
  public enum Action {
    JOIN,
    NOTICE,
    LOSS
  }

  /** {@code timeMillis} counts from the start of the night. */
  public record Event(long timeMillis, Action action, int slot) {}

  private record Loss(long timeMillis, int slot) {}

  public Timetable {
    checkTimeScale(timeScale);
  }

  /** Loses one machine in 250 every 40 s. */
  public static Timetable forMachines(
      int slotCount, List<List<Integer>> inputHolders, long seed, double timeScale) {
    return new Timetable(slotCount, 40_000L * 250 / slotCount, inputHolders, seed, timeScale);
  }

  /** Loses one worker every 100 s. The input is shared, and never lost. */
  public static Timetable forOneMachine(int slotCount, long seed, double timeScale) {
    return new Timetable(slotCount, 100_000, List.of(), seed, timeScale);
  }

  public static void checkTimeScale(double timeScale) {
    if (!(timeScale >= 0.01 && timeScale <= 100)) {
      throw StaggerException.invalidInput(
          "--time-scale must be from 0.01 to 100, but is " + timeScale);
    }
  }

  public static Duration scaleDuration(Duration duration, double timeScale) {
    return Duration.ofMillis(Math.round(duration.toMillis() * timeScale));
  }

  /** Lists the events up to {@code duration} by time. A longer duration only appends events. */
  public List<Event> listEvents(Duration duration) {
    var random = new SplittableRandom(seed);
    int noticeOffset = random.nextInt(LOSSES_PER_MISSING_NOTICE);
    List<Loss> losses = drawLosses(random, (long) (duration.toMillis() / timeScale));
    List<Event> events = new ArrayList<>();
    for (int index = 0; index < losses.size(); index++) {
      Loss loss = losses.get(index);
      if (index % LOSSES_PER_MISSING_NOTICE != noticeOffset) {
        events.add(createEvent(loss, -NOTICE_MILLIS, Action.NOTICE));
      }
      events.add(createEvent(loss, 0, Action.LOSS));
      events.add(createEvent(loss, REPLACEMENT_MILLIS, Action.JOIN));
    }
    return events.stream()
        .filter(event -> event.timeMillis() <= duration.toMillis())
        .sorted(
            Comparator.comparingLong(Event::timeMillis)
                .thenComparing(Event::action)
                .thenComparingInt(Event::slot))
        .toList();
  }

  /** Draws the burst first, so that single losses leave its slots available. */
  private List<Loss> drawLosses(SplittableRandom random, long endMillis) {
    List<Loss> losses = new ArrayList<>();
    long burstMillis = random.nextLong(EARLIEST_BURST_MILLIS, LATEST_BURST_MILLIS);
    int pool = random.nextInt(Math.min(POOL_COUNT, slotCount));
    List<Integer> poolSlots =
        IntStream.range(0, slotCount).filter(slot -> slot % POOL_COUNT == pool).boxed().toList();
    addLosses(losses, burstMillis, poolSlots, Math.ceilDiv(poolSlots.size(), 2), random);
    List<Integer> slots = IntStream.range(0, slotCount).boxed().toList();
    for (long timeMillis = Math.max(NOTICE_MILLIS, lossIntervalMillis);
        timeMillis <= endMillis + NOTICE_MILLIS + 1;
        timeMillis += lossIntervalMillis) {
      addLosses(losses, timeMillis, slots, 1, random);
    }
    return losses;
  }

  private void addLosses(
      List<Loss> losses, long timeMillis, List<Integer> slots, int count, SplittableRandom random) {
    List<Integer> candidates = new ArrayList<>(slots);
    Collections.shuffle(candidates, random);
    int endSize = losses.size() + count;
    for (int slot : candidates) {
      if (losses.size() < endSize && canLoseSlot(losses, timeMillis, slot)) {
        losses.add(new Loss(timeMillis, slot));
      }
    }
  }

  private boolean canLoseSlot(List<Loss> losses, long timeMillis, int slot) {
    Set<Integer> lostSlots = new HashSet<>(Set.of(slot));
    for (Loss loss : losses) {
      if (loss.slot() == slot
          && Math.abs(loss.timeMillis() - timeMillis) <= NOTICE_MILLIS + REPLACEMENT_MILLIS) {
        return false;
      }
      lostSlots.add(loss.slot());
    }
    return inputHolders.stream().noneMatch(lostSlots::containsAll);
  }

  private Event createEvent(Loss loss, long offsetMillis, Action action) {
    return new Event(
        Math.round((loss.timeMillis() + offsetMillis) * timeScale), action, loss.slot());
  }
}
