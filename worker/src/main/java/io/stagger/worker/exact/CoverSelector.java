package io.stagger.worker.exact;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * Chooses, among the partial sums that a root has received, a subset that covers no slice twice.
 *
 * <p>Owners' partials are disjoint, but after a failover two reducers of one group forward some of
 * the same ones. One of them eventually forwards the whole group, so taking senders by descending
 * coverage finds a complete cover. Backups cover one slice each, and fill any gap.
 */
final class CoverSelector {
  /** Partial sums over disjoint slices. */
  record Cover(BitSet slices, List<PartialSums> partials) {
    private Cover() {
      this(new BitSet(), new ArrayList<>());
    }

    private void addPartial(PartialSums partial) {
      slices.or(partial.slices());
      partials.add(partial);
    }
  }

  private final Map<Integer, Cover> coversBySender = new TreeMap<>();
  private final List<Cover> backups = new ArrayList<>();
  private final BitSet receivedSlices = new BitSet();

  void addPartial(int sender, PartialSums partial) {
    receivedSlices.or(partial.slices());
    if (partial.isBackup()) {
      backups.add(new Cover(partial.slices(), List.of(partial)));
    } else {
      coversBySender.computeIfAbsent(sender, _ -> new Cover()).addPartial(partial);
    }
  }

  /** Returns the number of slices that at least one partial covers. */
  int getReceivedSliceCount() {
    return receivedSlices.cardinality();
  }

  Cover selectCover() {
    Comparator<Cover> bySize = Comparator.comparingInt(cover -> cover.slices().cardinality());
    Cover selection = new Cover();
    Stream.concat(coversBySender.values().stream().sorted(bySize.reversed()), backups.stream())
        .forEachOrdered(cover -> {
          if (!selection.slices().intersects(cover.slices())) {
            cover.partials().forEach(selection::addPartial);
          }
        });
    return selection;
  }
}
