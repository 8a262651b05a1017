package io.stagger.worker.fixedpoint.unit;

import io.stagger.worker.dataset.StoredGraphMetadata;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The merged far targets of some units, and the position of each far row among them. It depends
 * only on the units' blocks. Immutable.
 *
 * <p>The destination units are divided into <em>stripes</em>, each of which is derived by one task
 * and has its own positions and lock. In a stripe, each unit's positions start at a multiple of 8,
 * so a small table gives the unit of a position. Nothing is stored for a pair of units.
 */
public final class SourceIndex {
  static final int ALIGNMENT_BITS = 3;

  private static final int MIN_STRIPE_COUNT = 64;

  /** The bitmap that merges a stripe of this many vertices fits in the L2 cache. */
  private static final int MAX_STRIPE_VERTICES = 1 << 23;

  /**
   * The far rows of one unit.
   *
   * @param positions each row's position in its stripe
   * @param stripeStarts the first row of each stripe, followed by the row count
   */
  record Rows(int[] positions, int[] stripeStarts) {}

  /**
   * The targets in consecutive destination units.
   *
   * @param starts each unit's first position, followed by the position count
   * @param alignedUnits the unit, counted from the stripe's first, of each eighth position
   */
  record Stripe(int[] starts, int[] alignedUnits, TargetList[] lists) {}

  private final UnitJob job;
  private final int source;
  private final int[] firstUnits;
  private final Stripe[] stripes;
  private final Map<Integer, Rows> rowsByUnit = new LinkedHashMap<>();

  private SourceIndex(Builder builder) {
    job = builder.job;
    source = builder.source;
    firstUnits = builder.firstUnits;
    stripes = builder.stripes;
    for (int index = 0; index < builder.rows.length; index++) {
      rowsByUnit.put(builder.units.get(index).getIndex(), builder.rows[index]);
    }
  }

  /** {@code source} is the number that its sections carry, or {@link Section#EXPLICIT}. */
  public static Builder builder(UnitJob job, int source, List<Unit> units) {
    return new Builder(job, source, units);
  }

  /** Runs all tasks of a {@link #builder} on the calling thread. */
  public static SourceIndex derive(UnitJob job, int source, List<Unit> units) {
    Builder builder = builder(job, source, units);
    builder.listReadTasks().forEach(Runnable::run);
    builder.listMergeTasks().forEach(Runnable::run);
    return builder.build();
  }

  /** Returns the list that the receivers of this source's sections for a unit need. */
  public TargetList listTargets(int destinationUnit) {
    int stripe = findStripe(destinationUnit);
    return stripes[stripe].lists[destinationUnit - firstUnits[stripe]];
  }

  /** Returns an empty outbox for changes or minima. */
  public Outbox createOutbox() {
    return new Outbox(job, this);
  }

  /** Returns an empty outbox for one global round. */
  public TotalsOutbox createTotalsOutbox() {
    return new TotalsOutbox(job, this);
  }

  int getSource() {
    return source;
  }

  /** Returns the local index of each position in a unit if sections are explicit, or else null. */
  int @Nullable [] findExplicitTargets(int destinationUnit) {
    return source == Section.EXPLICIT ? listTargets(destinationUnit).decodeTargets() : null;
  }

  int getStripeCount() {
    return stripes.length;
  }

  Stripe getStripe(int stripe) {
    return stripes[stripe];
  }

  int getFirstUnit(int stripe) {
    return firstUnits[stripe];
  }

  int findStripe(int destinationUnit) {
    int index = Arrays.binarySearch(firstUnits, destinationUnit);
    return index >= 0 ? index : -index - 2;
  }

  Rows getRows(int unit) {
    Rows rows = rowsByUnit.get(unit);
    if (rows == null) {
      throw new IllegalArgumentException(
          "source %d has the units %s, but not unit %d"
              .formatted(source, rowsByUnit.keySet(), unit));
    }
    return rows;
  }

  /** Derives an index in two lists of tasks. The tasks of a list may run in parallel. */
  public static final class Builder {
    private final UnitJob job;
    private final StoredGraphMetadata graph;
    private final int source;
    private final List<Unit> units;
    private final int[] firstUnits;
    private final Rows[] rows;
    private final Stripe[] stripes;

    private Builder(UnitJob job, int source, List<Unit> units) {
      this.job = job;
      this.source = source;
      this.units = List.copyOf(units);
      graph = job.getGraph();
      firstUnits = divideUnits(graph);
      rows = new Rows[units.size()];
      stripes = new Stripe[firstUnits.length - 1];
    }

    /** Returns the first unit of each stripe, followed by the unit count. */
    private static int[] divideUnits(StoredGraphMetadata graph) {
      long maxVertexCount =
          Math.min(MAX_STRIPE_VERTICES, graph.getVertexCount() / MIN_STRIPE_COUNT);
      long[] firstVertices = graph.firstVertices();
      IntStream.Builder firstUnits = IntStream.builder().add(0);
      for (int unit = 1, first = 0; unit < graph.getUnitCount(); unit++) {
        if (firstVertices[unit + 1] - firstVertices[first] > maxVertexCount) {
          first = unit;
          firstUnits.add(first);
        }
      }
      return firstUnits.add(graph.getUnitCount()).build().toArray();
    }

    /** Returns the tasks that read the units' blocks. */
    public List<Runnable> listReadTasks() {
      return IntStream.range(0, rows.length)
          .<Runnable>mapToObj(index -> () -> rows[index] = readRows(units.get(index)))
          .toList();
    }

    /** Returns the tasks that follow all reads. Each must run exactly once. */
    public List<Runnable> listMergeTasks() {
      int taskCount = Math.min(stripes.length, MIN_STRIPE_COUNT / 4);
      return IntStream.range(0, taskCount)
          .<Runnable>mapToObj(task ->
              () -> {
                for (int stripe = task; stripe < stripes.length; stripe += taskCount) {
                  stripes[stripe] = mergeStripe(stripe);
                }
              })
          .toList();
    }

    public SourceIndex build() {
      if (Arrays.asList(stripes).contains(null)) {
        throw new IllegalStateException("a merge task of source %d has not run".formatted(source));
      }
      return new SourceIndex(this);
    }

    private long getFirstVertex(int stripe) {
      return graph.firstVertices()[firstUnits[stripe]];
    }

    /** Until its stripe is merged, a row's position is its target's offset in the stripe. */
    private Rows readRows(Unit unit) {
      long[] targets = unit.getBlock().readFarTargets();
      int[] offsets = new int[targets.length];
      int[] stripeStarts = new int[stripes.length + 1];
      int row = 0;
      for (int stripe = 0; stripe < stripes.length; stripe++) {
        long firstVertex = getFirstVertex(stripe);
        long endVertex = getFirstVertex(stripe + 1);
        for (; row < targets.length && targets[row] < endVertex; row++) {
          offsets[row] = (int) (targets[row] - firstVertex);
        }
        stripeStarts[stripe + 1] = row;
      }
      return new Rows(offsets, stripeStarts);
    }

    private Stripe mergeStripe(int stripe) {
      List<ListMerger.Range> ranges = new ArrayList<>();
      for (Rows unitRows : rows) {
        int[] starts = unitRows.stripeStarts;
        ranges.add(new ListMerger.Range(unitRows.positions, starts[stripe], starts[stripe + 1]));
      }
      int[] targets =
          ListMerger.mergeLists(
              ranges, (int) (getFirstVertex(stripe + 1) - getFirstVertex(stripe)));
      Stripe merged = alignTargets(stripe, targets);
      for (ListMerger.Range range : ranges) {
        int[] positions = range.values();
        for (int row = range.from(); row < range.to(); row++) {
          positions[row] = targets[positions[row]];
        }
      }
      return merged;
    }

    /** Divides the merged {@code targets} by unit, and replaces each by its position. */
    private Stripe alignTargets(int stripe, int[] targets) {
      TargetList[] lists = new TargetList[firstUnits[stripe + 1] - firstUnits[stripe]];
      int[] starts = new int[lists.length + 1];
      for (int index = 0, from = 0, base = 0; index < lists.length; index++) {
        int unit = firstUnits[stripe] + index;
        int limit = base + graph.getUnitVertexCount(unit);
        int to = findLowerBound(targets, from, targets.length, limit);
        lists[index] = TargetList.encodeTargets(unit, source, targets, from, to, base);
        for (int target = from; target < to; target++) {
          targets[target] = starts[index] + target - from;
        }
        starts[index + 1] =
            starts[index] + (Math.ceilDiv(to - from, 1 << ALIGNMENT_BITS) << ALIGNMENT_BITS);
        from = to;
        base = limit;
      }
      int[] alignedUnits = new int[starts[lists.length] >>> ALIGNMENT_BITS];
      for (int index = 0; index < lists.length; index++) {
        Arrays.fill(
            alignedUnits,
            starts[index] >>> ALIGNMENT_BITS,
            starts[index + 1] >>> ALIGNMENT_BITS,
            index);
      }
      return new Stripe(starts, alignedUnits, lists);
    }
  }

  /** Returns the first index of a strictly ascending range whose value is at least {@code key}. */
  static int findLowerBound(int[] values, int from, int to, int key) {
    int index = Arrays.binarySearch(values, from, to, key);
    return index >= 0 ? index : -index - 1;
  }
}
