package io.stagger.worker.fixedpoint.unit;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Combines the sections of several sources for one destination unit into those of one source.
 * Sections of any other source pass through unchanged. Thread-safe.
 */
public final class Relay {
  private final UnitJob job;
  private final TargetList targets;

  /** For each input source, the position in {@link #targets} of each of its positions. */
  private final Map<Integer, int[]> positionMaps = new HashMap<>();

  private final List<Section> forwardedSections = new ArrayList<>();
  private @Nullable Accumulator accumulator;

  /** Written under the monitor. */
  private volatile double pendingChange;

  /** The merged list depends only on the union of {@code inputLists}. */
  public Relay(UnitJob job, int source, int destinationUnit, List<TargetList> inputLists) {
    this.job = job;
    List<ListMerger.Range> ranges = new ArrayList<>();
    for (TargetList list : inputLists) {
      int[] positions = list.decodeTargets();
      positionMaps.put(list.getSource(), positions);
      ranges.add(new ListMerger.Range(positions, 0, positions.length));
    }
    int[] merged =
        ListMerger.mergeLists(ranges, job.getGraph().getUnitVertexCount(destinationUnit));
    targets = TargetList.encodeTargets(destinationUnit, source, merged, 0, merged.length, 0);
  }

  public TargetList listTargets() {
    return targets;
  }

  public boolean hasSource(int source) {
    return positionMaps.containsKey(source);
  }

  private int[] getPositionMap(Section section) {
    int[] positionMap = positionMaps.get(section.getSource());
    if (positionMap == null || section.getUnit() != targets.getUnit()) {
      throw new IllegalArgumentException(
          "the relay of unit %d has no target list for source %d and unit %d"
              .formatted(targets.getUnit(), section.getSource(), section.getUnit()));
    }
    return positionMap;
  }

  /** Adds a section of changes or minima. */
  public synchronized void addSection(Section section) {
    pendingChange = pendingChange + section.getChange();
    if (!hasSource(section.getSource())) {
      forwardedSections.add(section);
      return;
    }
    if (accumulator == null) {
      accumulator = new Accumulator(job, targets.getTargetCount());
    }
    SectionCodec codec = SectionCodec.getThreadInstance();
    int count = codec.decodeEntries(section, getPositionMap(section));
    accumulator.addEntries(codec.getValues(), 0, codec.getPositions(), 0, count);
  }

  /** Has the contract of {@link Outbox#getPendingChange}. */
  public double getPendingChange() {
    return pendingChange;
  }

  /** Has the contract of {@link Outbox#drainSections}. */
  public synchronized List<Section> drainSections(double residual) {
    List<Section> sections = new ArrayList<>(forwardedSections);
    forwardedSections.clear();
    if (accumulator == null || pendingChange == 0) {
      pendingChange = 0;
      return sections;
    }
    int length = targets.getTargetCount();
    byte[] bytes = accumulator.drainRange(0, length, job.computeSendThreshold(residual), null);
    pendingChange = accumulator.sumRemainders(0, length);
    return appendSection(sections, bytes);
  }

  /** Returns sections that equal {@code totals} in sum. It changes no state. */
  public List<Section> combineTotals(List<Section> totals) {
    double[] combined = new double[targets.getTargetCount()];
    Arrays.fill(combined, job.getIdentity());
    List<Section> sections = new ArrayList<>();
    SectionCodec codec = SectionCodec.getThreadInstance();
    for (Section section : totals.stream().sorted(Section.COMBINATION_ORDER).toList()) {
      if (!hasSource(section.getSource())) {
        sections.add(section);
      } else {
        int count = codec.decodeEntries(section, getPositionMap(section));
        job.getKernel()
            .scatterValues(codec.getValues(), 0, codec.getPositions(), 0, count, combined, 0);
      }
    }
    return appendSection(sections, TotalsOutbox.encodeTotals(job, combined, combined.length, null));
  }

  private List<Section> appendSection(List<Section> sections, byte @Nullable [] bytes) {
    if (bytes != null) {
      sections.add(new Section(targets.getUnit(), targets.getSource(), bytes));
    }
    return sections;
  }

  /** Discards all changes or minima, for a new epoch. */
  public synchronized void clear() {
    forwardedSections.clear();
    accumulator = null;
    pendingChange = 0;
  }
}
