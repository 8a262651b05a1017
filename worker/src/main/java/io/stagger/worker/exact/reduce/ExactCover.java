package io.stagger.worker.exact.reduce;

import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * Finds backups that cover each slice of a gap once, by backtracking. The backups of one missing
 * worker overlap only each other, and few choices remain among them, so it solves each connected
 * set of backups on its own.
 */
final class ExactCover {
  private ExactCover() {}

  static Optional<List<PartialSums>> findCover(BitSet gap, List<PartialSums> backups) {
    List<PartialSums> candidates =
        new ArrayList<>(backups.stream().filter(backup -> isWithin(backup, gap)).toList());
    List<PartialSums> cover = new ArrayList<>();
    BitSet uncovered = (BitSet) gap.clone();
    while (!uncovered.isEmpty()) {
      BitSet component = new BitSet();
      component.set(uncovered.nextSetBit(0));
      List<PartialSums> connected = removeConnected(candidates, component);
      Optional<List<PartialSums>> part = coverComponent(component, connected);
      if (part.isEmpty()) {
        return part;
      }
      cover.addAll(part.get());
      uncovered.andNot(component);
    }
    return Optional.of(cover);
  }

  private static boolean isWithin(PartialSums backup, BitSet gap) {
    return backup.slices().stream().allMatch(gap::get);
  }

  /** Removes the candidates that overlap {@code slices}, and adds their slices, until none does. */
  private static List<PartialSums> removeConnected(List<PartialSums> candidates, BitSet slices) {
    List<PartialSums> connected = new ArrayList<>();
    int previousCount;
    do {
      previousCount = connected.size();
      for (int index = candidates.size() - 1; index >= 0; index--) {
        if (candidates.get(index).slices().intersects(slices)) {
          connected.add(candidates.remove(index));
          slices.or(connected.getLast().slices());
        }
      }
    } while (connected.size() > previousCount);
    return connected;
  }

  /** Tries each candidate for the slice that has the fewest, the largest first. */
  private static Optional<List<PartialSums>> coverComponent(
      BitSet slices, List<PartialSums> candidates) {
    Int2IntOpenHashMap counts = new Int2IntOpenHashMap();
    candidates.forEach(backup -> backup.slices().stream().forEach(slice -> counts.addTo(slice, 1)));
    int rarestSlice =
        slices.stream()
            .reduce((best, next) -> counts.get(next) < counts.get(best) ? next : best)
            .orElseThrow();
    List<PartialSums> choices =
        candidates.stream()
            .filter(backup -> backup.slices().get(rarestSlice))
            .sorted(Comparator.comparingInt(backup -> -backup.slices().cardinality()))
            .toList();
    Set<BitSet> triedSlices = new HashSet<>();
    for (PartialSums choice : choices) {
      if (triedSlices.add(choice.slices())) {
        BitSet rest = (BitSet) slices.clone();
        rest.andNot(choice.slices());
        Optional<List<PartialSums>> cover = findCover(rest, candidates);
        if (cover.isPresent()) {
          cover.get().add(choice);
          return cover;
        }
      }
    }
    return Optional.empty();
  }
}
