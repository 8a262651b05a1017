package io.stagger.worker.exact.reduce;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.function.Predicate;

/**
 * Chooses, among the partial sums that a reducer has received, a subset that covers no slice twice.
 *
 * <p>Owners' partials are disjoint, but after a failover two reducers of one group forward some of
 * the same ones. The <em>series</em> of one sender's partials therefore replaces those that it
 * overlaps, if it is more recent and adds a slice: the current reducer eventually forwards every
 * worker that answers. Backups fill the remaining gap.
 */
public final class CoverSelector {
  /** Partial sums over disjoint slices. */
  public record Cover(BitSet slices, List<PartialSums> partials) {
    private Cover() {
      this(new BitSet(), new ArrayList<>());
    }

    private void addPartial(PartialSums partial) {
      slices.or(partial.slices());
      partials.add(partial);
    }
  }

  /** In the order of their last partials. */
  private final SequencedMap<Integer, Cover> coversBySender = new LinkedHashMap<>();

  private final Map<Integer, List<PartialSums>> backupsBySender = new LinkedHashMap<>();
  private final BitSet receivedSlices = new BitSet();

  void addPartial(int sender, PartialSums partial) {
    receivedSlices.or(partial.slices());
    if (partial.isBackup()) {
      backupsBySender.computeIfAbsent(sender, _ -> new ArrayList<>()).add(partial);
    } else {
      Cover series = coversBySender.getOrDefault(sender, new Cover());
      series.addPartial(partial);
      coversBySender.putLast(sender, series);
    }
  }

  void removePartials(int sender) {
    coversBySender.remove(sender);
    backupsBySender.remove(sender);
    receivedSlices.clear();
    coversBySender.values().forEach(series -> receivedSlices.or(series.slices()));
    listBackups().forEach(backup -> receivedSlices.or(backup.slices()));
  }

  private List<PartialSums> listBackups() {
    return backupsBySender.values().stream().flatMap(List::stream).toList();
  }

  /** Returns the number of slices that at least one partial covers. */
  int getReceivedSliceCount() {
    return receivedSlices.cardinality();
  }

  /** Uses backups only if those that {@code isUsable} accepts can cover all other slices. */
  Cover selectCover(int sliceCount, Predicate<PartialSums> isUsable) {
    List<Cover> selectedSeries = new ArrayList<>();
    BitSet slices = new BitSet();
    for (Cover series : coversBySender.values()) {
      if (slices.intersects(series.slices())) {
        if (series.slices().stream().allMatch(slices::get)) {
          continue;
        }
        selectedSeries.removeIf(older -> older.slices().intersects(series.slices()));
        slices.clear();
        selectedSeries.forEach(older -> slices.or(older.slices()));
      }
      selectedSeries.add(series);
      slices.or(series.slices());
    }
    Cover selection = new Cover(slices, new ArrayList<>());
    selectedSeries.forEach(series -> selection.partials().addAll(series.partials()));
    // The series that a skipped one duplicated may have been replaced since.
    for (Cover series : coversBySender.sequencedValues().reversed()) {
      if (!slices.intersects(series.slices()) && !selectedSeries.contains(series)) {
        series.partials().forEach(selection::addPartial);
      }
    }
    BitSet gap = new BitSet();
    gap.set(0, sliceCount);
    gap.andNot(slices);
    ExactCover.findCover(gap, listBackups().stream().filter(isUsable).toList())
        .ifPresent(backups -> backups.forEach(selection::addPartial));
    return selection;
  }
}
