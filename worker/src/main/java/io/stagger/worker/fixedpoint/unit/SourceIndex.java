package io.stagger.worker.fixedpoint.unit;

import io.stagger.worker.dataset.StoredGraphMetadata;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * The far targets of some units, and the position of each far row among them. It depends only on
 * the job and the units' blocks. Immutable.
 *
 * <p>The destination units are divided into <em>stripes</em>, each of which is derived by one task
 * and has its own positions and lock. Nothing is stored for a pair of units.
 *
 * <p>Where many rows share a target, a stripe <em>merges</em> them into one position. Elsewhere, a
 * list is the concatenation of the units' rows. A unit then adds to runs of positions, and not to a
 * different cache line for each row.
 */
public final class SourceIndex {
  private static final int MIN_STRIPE_COUNT = 64;

  /** The bitmap that merges a stripe of this many vertices fits in the L2 cache. */
  private static final int MAX_STRIPE_VERTICES = 1 << 23;

  /** With fewer rows for each vertex of a stripe, merging costs more time than its bytes save. */
  private static final double MIN_MERGED_DENSITY = 0.5;

  /**
   * The far rows of one unit.
   *
   * @param positions each row's position in its stripe
   * @param stripeStarts the first row of each stripe, followed by the row count
   */
  record Rows(int[] positions, int[] stripeStarts) {
    /** Receives {@code count} rows of one stripe. */
    interface RangeConsumer {
      void acceptRange(int stripe, int firstRow, int count);
    }

    /** Divides the {@code count} rows from {@code firstRow} by stripe. */
    void visitStripes(int firstRow, int count, RangeConsumer consumer) {
      int endRow = firstRow + count;
      // Any of several empty stripes that start at firstRow precedes the one that contains it.
      int found = Arrays.binarySearch(stripeStarts, firstRow);
      for (int stripe = found >= 0 ? found : -found - 2, row = firstRow; row < endRow; stripe++) {
        int length = Math.min(endRow, stripeStarts[stripe + 1]) - row;
        if (length > 0) {
          consumer.acceptRange(stripe, row, length);
          row += length;
        }
      }
    }
  }

  private final UnitJob job;
  private final int source;
  private final int[] firstUnits;
  private final TargetLayout[] stripes;
  private final int[] stripesByUnit;
  private final Map<Integer, Rows> rowsByUnit = new LinkedHashMap<>();

  private SourceIndex(Builder builder) {
    job = builder.job;
    source = builder.source;
    firstUnits = builder.firstUnits;
    stripes = builder.stripes;
    stripesByUnit = new int[job.getGraph().getUnitCount()];
    for (int stripe = 0; stripe < stripes.length; stripe++) {
      Arrays.fill(stripesByUnit, firstUnits[stripe], firstUnits[stripe + 1], stripe);
    }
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
    return stripes[findStripe(destinationUnit)].getList(findList(destinationUnit));
  }

  /** Returns an empty outbox for changes or minima. */
  public Outbox createOutbox() {
    return new Outbox(job, this);
  }

  /** Returns an empty outbox for one global round. */
  public TotalsOutbox createTotalsOutbox() {
    return new TotalsOutbox(job, this);
  }

  int getStripeCount() {
    return stripes.length;
  }

  TargetLayout getLayout(int stripe) {
    return stripes[stripe];
  }

  int findStripe(int destinationUnit) {
    return stripesByUnit[destinationUnit];
  }

  /** Returns the index of a unit's list in its stripe. */
  int findList(int destinationUnit) {
    return destinationUnit - firstUnits[findStripe(destinationUnit)];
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
    private final TargetLayout[] stripes;

    private Builder(UnitJob job, int source, List<Unit> units) {
      this.job = job;
      this.source = source;
      this.units = List.copyOf(units);
      graph = job.getGraph();
      firstUnits = divideUnits(graph);
      rows = new Rows[units.size()];
      stripes = new TargetLayout[firstUnits.length - 1];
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
      Rows unitRows =
          new Rows(new int[unit.getBlock().getFarRowCount()], new int[stripes.length + 1]);
      unit.getBlock()
          .visitFarTargets(
              (firstRow, targets, count) -> storeOffsets(unitRows, firstRow, targets, count));
      for (int stripe = 0; stripe < stripes.length; stripe++) {
        unitRows.stripeStarts[stripe + 1] += unitRows.stripeStarts[stripe];
      }
      return unitRows;
    }

    /** Also counts the rows of each stripe, in the element of the stripe starts after its own. */
    private void storeOffsets(Rows unitRows, int firstRow, long[] targets, int count) {
      for (int stripe = 0, index = 0; index < count; stripe++) {
        long firstVertex = getFirstVertex(stripe);
        long endVertex = getFirstVertex(stripe + 1);
        int firstIndex = index;
        for (; index < count && targets[index] < endVertex; index++) {
          unitRows.positions[firstRow + index] = (int) (targets[index] - firstVertex);
        }
        unitRows.stripeStarts[stripe + 1] += index - firstIndex;
      }
    }

    private TargetLayout mergeStripe(int stripe) {
      List<ListMerger.Range> ranges = new ArrayList<>();
      for (Rows unitRows : rows) {
        int[] starts = unitRows.stripeStarts;
        ranges.add(new ListMerger.Range(unitRows.positions, starts[stripe], starts[stripe + 1]));
      }
      int vertexCount = (int) (getFirstVertex(stripe + 1) - getFirstVertex(stripe));
      int rowCount = ranges.stream().mapToInt(range -> range.to() - range.from()).sum();
      boolean merges =
          ranges.size() > 1
              && (!job.allowsRepeatedTargets()
                  || (rowCount > MIN_MERGED_DENSITY * vertexCount && !isLocal(stripe)));
      return merges
          ? divideTargets(stripe, ListMerger.mergeLists(ranges, vertexCount))
          : concatenateTargets(stripe, ranges);
    }

    /** Returns whether no section for {@code stripe} is sent, unless a unit moves. */
    private boolean isLocal(int stripe) {
      long localCount =
          units.stream()
              .map(Unit::getIndex)
              .filter(unit -> unit >= firstUnits[stripe] && unit < firstUnits[stripe + 1])
              .count();
      return localCount == firstUnits[stripe + 1] - firstUnits[stripe];
    }

    private TargetLayout divideTargets(int stripe, int[] targets) {
      TargetList[] lists = new TargetList[firstUnits[stripe + 1] - firstUnits[stripe]];
      for (int list = 0, from = 0, base = 0; list < lists.length; list++) {
        int unit = firstUnits[stripe] + list;
        int vertexCount = graph.getUnitVertexCount(unit);
        int to = findLowerBound(targets, from, targets.length, base + vertexCount);
        lists[list] = TargetList.encodeTargets(unit, source, targets, from, to, base, vertexCount);
        from = to;
        base += vertexCount;
      }
      return new TargetLayout(true, lists);
    }

    private TargetLayout concatenateTargets(int stripe, List<ListMerger.Range> ranges) {
      TargetList[] lists = new TargetList[firstUnits[stripe + 1] - firstUnits[stripe]];
      int[] cursors = ranges.stream().mapToInt(ListMerger.Range::from).toArray();
      IntArrayList targets = new IntArrayList();
      for (int list = 0, start = 0, base = 0; list < lists.length; list++) {
        int unit = firstUnits[stripe] + list;
        int vertexCount = graph.getUnitVertexCount(unit);
        for (int index = 0; index < cursors.length; index++) {
          cursors[index] =
              appendRun(ranges.get(index), cursors[index], base + vertexCount, start, targets);
        }
        lists[list] =
            TargetList.encodeTargets(
                unit, source, targets.elements(), 0, targets.size(), base, vertexCount);
        start += targets.size();
        base += vertexCount;
        targets.clear();
      }
      return new TargetLayout(false, lists);
    }

    /**
     * Moves the offsets from {@code firstRow} that are below {@code limit} to the list that starts
     * at position {@code start}, and replaces them by their positions. Returns the next row.
     */
    private static int appendRun(
        ListMerger.Range range, int firstRow, int limit, int start, IntArrayList targets) {
      int[] offsets = range.values();
      int row = firstRow;
      for (; row < range.to() && offsets[row] < limit; row++) {
        targets.add(offsets[row]);
        offsets[row] = start + targets.size() - 1;
      }
      return row;
    }
  }

  /** Returns the first index of a strictly ascending range whose value is at least {@code key}. */
  static int findLowerBound(int[] values, int from, int to, int key) {
    int index = Arrays.binarySearch(values, from, to, key);
    return index >= 0 ? index : -index - 1;
  }
}
