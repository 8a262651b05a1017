package io.stagger.worker.fixedpoint.unit;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Combines the sections of several sources for one destination unit into those of one source.
 * Urgent sections and those of any other source pass through unchanged. Thread-safe.
 */
public final class Relay {
  private final UnitJob job;
  private final TargetList targets;

  /** For each input source, the position in {@link #targets} of each of its positions. */
  private final Map<Integer, int[]> positionMaps = new HashMap<>();

  private final Accumulator accumulator;
  private final SectionQueue forwardedSections = new SectionQueue();

  /** The merged list depends only on the union of {@code inputLists}. */
  public Relay(UnitJob job, int source, int destinationUnit, List<TargetList> inputLists) {
    this.job = job;
    List<ListMerger.Range> ranges = new ArrayList<>();
    for (TargetList list : inputLists) {
      int[] positions = list.decodeTargets();
      positionMaps.put(list.getSource(), positions);
      ranges.add(new ListMerger.Range(positions, 0, positions.length));
    }
    int vertexCount = job.getGraph().getUnitVertexCount(destinationUnit);
    int[] merged = ListMerger.mergeLists(ranges, vertexCount);
    targets =
        TargetList.encodeTargets(destinationUnit, source, merged, 0, merged.length, 0, vertexCount);
    accumulator = Accumulator.create(job, new TargetLayout(true, targets));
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
  public void addSection(Section section) {
    if (!hasSource(section.getSource())) {
      forwardedSections.addSection(section);
      return;
    }
    SectionCodec codec = SectionCodec.getThreadInstance();
    int count = codec.decodeEntries(section, getPositionMap(section));
    accumulator.addEntries(codec.getValues(), 0, codec.getPositions(), 0, count);
  }

  /** Has the contract of {@link Outbox#getPendingChange(int)}. */
  public double getPendingChange() {
    return accumulator.getPendingChange(0) + forwardedSections.getChange();
  }

  /** Has the contract of {@link Outbox#getUrgentChange(int)}. */
  public double getUrgentChange() {
    return forwardedSections.getUrgentChange();
  }

  /** Has the contract of {@link Outbox#drainSections}. */
  public List<Section> drainSections(double residual) {
    List<Section> sections = forwardedSections.takeSections();
    accumulator.drainList(0, job.computeSendThreshold(residual), sections);
    return sections;
  }

  /** Has the contract of {@link Outbox#drainUrgentSections}. */
  public List<Section> drainUrgentSections() {
    return forwardedSections.takeUrgentSections();
  }

  /** Returns sections that equal {@code totals} in sum. It changes no state. */
  public List<Section> combineTotals(List<Section> totals) {
    double[] combined = new double[targets.getTargetCount()];
    Arrays.fill(combined, job.getIdentity());
    List<Section> sections = new ArrayList<>();
    SectionCodec codec = SectionCodec.getThreadInstance();
    List<Rounding> inputs = new ArrayList<>();
    for (Section section : totals.stream().sorted(Section.COMBINATION_ORDER).toList()) {
      if (!hasSource(section.getSource())) {
        sections.add(section);
      } else {
        inputs.add(section.getRounding());
        int count = codec.decodeEntries(section, getPositionMap(section));
        job.getKernel()
            .scatterValues(codec.getValues(), 0, codec.getPositions(), 0, count, combined, 0);
      }
    }
    TotalsOutbox.encodeTotals(job, combined, 0, targets, Rounding.combineInputs(inputs), sections);
    return sections;
  }

  /** Discards all changes or minima, for a new epoch. */
  public void clear() {
    List<Section> _ = forwardedSections.takeSections();
    accumulator.clear();
  }
}
