package io.stagger.worker.fixedpoint;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.stagger.api.graph.GraphBlockCodec;
import io.stagger.storage.BlockContent;
import io.stagger.transport.proto.BlockId;
import io.stagger.transport.proto.BlockRef;
import io.stagger.transport.proto.Manifest;
import io.stagger.transport.proto.ManifestEntry;
import io.stagger.transport.proto.StageAssignment;
import io.stagger.transport.runtime.Cancellable;
import io.stagger.worker.dataset.BuiltBlockCache;
import io.stagger.worker.fixedpoint.unit.Section;
import io.stagger.worker.fixedpoint.unit.SourceIndex;
import io.stagger.worker.fixedpoint.unit.Unit;
import io.stagger.worker.fixedpoint.unit.UnitJob;
import io.stagger.worker.fixedpoint.unit.UnitTotals;
import io.stagger.worker.runtime.PartitionLoader;
import io.stagger.worker.runtime.TaskExecutor;
import io.stagger.worker.stage.Placement;
import io.stagger.worker.stage.StageBlocks;
import io.stagger.worker.stage.StageContext;
import io.stagger.worker.stage.StageControl;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import java.util.function.ObjLongConsumer;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Brings a unit that this worker owns to the point at which it can publish: it opens the block,
 * restores the values and derives the index of the targets. A standby does nothing but store the
 * block until the unit moves to it.
 */
final class UnitLoader {
  private final Grid grid;
  private final UnitJob job;
  private final StageAssignment assignment;
  private final StageBlocks blocks;
  private final StageControl control;
  private final Map<BlockId, Object> jobCache;
  private final BuiltBlockCache builtBlocks;
  private final TaskExecutor executor;
  private final Links links;
  private final StatusBoard board;
  private final UnitTable table;
  private final SpeedMeter meter;
  private final WorkerMemory memory;
  private final BlockCopyStore copies;
  private final CheckpointReader checkpoints;
  private final Runnable onEvent;
  private final Map<String, PartitionLoader<double[]>> valueLoaders = new TreeMap<>();

  /** The home units share one index and outbox, so that their changes are combined. */
  private boolean hasStartedHomeIndex;

  private boolean hasHomeIndex;

  /** The other home units share a second index, since each outbox sends sections to all units. */
  private boolean needsLateIndex;

  private boolean hasStartedLateIndex;

  private int takeoverIndexCount;

  /** The copies of missing blocks, which run in this order. */
  private final Map<HeldUnit, Cancellable> fetches = new LinkedHashMap<>();

  /** The units that wait for the leader's answer, which has the whole manifest. */
  private final List<HeldUnit> unitsAwaitingCommit = new ArrayList<>();

  /** The length of the blocks whose units are being opened. */
  private long openingBytes;

  UnitLoader(
      StageContext context,
      Grid grid,
      UnitJob job,
      TaskExecutor executor,
      Links links,
      StatusBoard board,
      UnitTable table,
      SpeedMeter meter,
      WorkerMemory memory,
      BlockCopyStore copies,
      CheckpointReader checkpoints,
      Runnable onEvent) {
    this.grid = grid;
    this.job = job;
    this.executor = executor;
    this.links = links;
    this.board = board;
    this.table = table;
    this.meter = meter;
    this.memory = memory;
    this.copies = copies;
    this.checkpoints = checkpoints;
    this.onEvent = onEvent;
    assignment = context.getAssignment();
    blocks = context.getBlocks();
    control = context;
    jobCache = context.getJobCache();
    assignment.getVertexValues().getEntriesList().stream()
        .collect(Collectors.groupingBy(ManifestEntry::getRole))
        .forEach((name, entries) ->
            valueLoaders.put(
                name,
                new PartitionLoader<>(
                    blocks,
                    jobCache,
                    executor,
                    unit -> findEntry(entries, unit).orElseThrow().getBlock(),
                    double[].class,
                    block -> block.decodeVerified(GraphBlockCodec::decodeVertexValues))));
    builtBlocks =
        new BuiltBlockCache(
            jobCache, grid.getPlacement().getWorker(grid.getLocalSlot()).getMemoryBytes());
    memory.limitBuiltBlocks(builtBlocks);
  }

  private static Optional<ManifestEntry> findEntry(List<ManifestEntry> entries, int unit) {
    return entries.stream().filter(entry -> entry.getPartitionsList().contains(unit)).findAny();
  }

  private BlockRef getBlock(HeldUnit unit) {
    return assignment.getSource().getEntries(unit.index).getBlock();
  }

  /** Copies the blocks that this slot lacks, and reorders the copies when the priorities change. */
  void fetchMissingBlocks() {
    fetches.keySet().removeIf(this::hasBlock);
    List<HeldUnit> requested = List.copyOf(fetches.keySet());
    List<HeldUnit> missing =
        Stream.concat(requested.stream(), table.listUnits().stream())
            .distinct()
            .filter(unit -> !hasBlock(unit))
            .sorted(Comparator.comparingInt(this::getFetchRank))
            .toList();
    int keptCount = 0;
    while (keptCount < requested.size() && requested.get(keptCount) == missing.get(keptCount)) {
      keptCount++;
    }
    requested.stream()
        .skip(keptCount)
        .forEach(unit -> requireNonNull(fetches.remove(unit)).cancel());
    for (HeldUnit unit : missing.subList(keptCount, missing.size())) {
      Runnable onLocal =
          () -> {
            unit.isFetched = true;
            onEvent.run();
          };
      fetches.put(unit, blocks.fetchBlock(getBlock(unit), onLocal));
    }
  }

  /** All workers wait for an owned unit, and a leaving one waits for the units that it shares. */
  private int getFetchRank(HeldUnit unit) {
    if (unit.isOwned() || grid.getPlacement().isLeaving(unit.otherHolder)) {
      return unit.isOwned() ? 0 : 1;
    }
    return table.isHome(unit) ? 2 : 3;
  }

  boolean hasBlock(HeldUnit unit) {
    BlockId id = getBlock(unit).getId();
    return unit.unit != null
        || unit.isFetched
        || jobCache.get(id) instanceof BlockContent
        || blocks.isLocal(id);
  }

  /** Returns whether {@code unit} fits in memory beside those that are open, owned or expected. */
  boolean hasMemoryFor(HeldUnit unit, Set<HeldUnit> expectedUnits) {
    return unit.unit != null
        || memory.hasMemoryFor(other ->
            other == unit
                || other.unit != null
                || other.isOwned()
                || expectedUnits.contains(other));
  }

  /** Returns whether the other holder would give {@code unit} the same start values. */
  static boolean hasSharedStartValues(HeldUnit unit) {
    return !unit.hasProgress && unit.restorer == null;
  }

  /** Returns whether a home unit can return without delay. */
  boolean hasHomeIndex() {
    return hasHomeIndex;
  }

  /** Returns whether the home unit {@code unit} has its index, and requests that if it has not. */
  boolean prepareRecall(HeldUnit unit) {
    needsLateIndex |= unit.sourceIndex == null;
    return unit.sourceIndex != null;
  }

  /** Starts one task, and returns whether there was one. */
  boolean startTask() {
    return startOwnedUnitTask()
        || startTakeoverIndexTask()
        || (needsLateIndex && !hasStartedLateIndex && startLateIndexTask());
  }

  /** Returns whether {@code unit} has no index, and will not get that of the home units. */
  private boolean needsOtherIndex(HeldUnit unit) {
    return unit.sourceIndex == null
        && !unit.hasSharedIndex
        && (!table.isHome(unit) || hasStartedHomeIndex);
  }

  /** Returns whether this worker has or expects {@code unit} because its other holder is gone. */
  private boolean needsTakeoverIndex(HeldUnit unit) {
    Placement placement = grid.getPlacement();
    return needsOtherIndex(unit)
        && takeoverIndexCount < Grid.MAX_TAKEOVER_SOURCES
        && hasBlock(unit)
        && (placement.isLeaving(unit.otherHolder)
            ? unit.isOwned() || !placement.isLeaving(grid.getLocalSlot())
            : unit.isOwned() && board.isAbsent(unit.otherHolder));
  }

  /** The units of one takeover share an index, since each outbox sends sections to all units. */
  private boolean startTakeoverIndexTask() {
    List<HeldUnit> units = table.listUnits().stream().filter(this::needsTakeoverIndex).toList();
    return startSharedIndexTask(units, () -> grid.getTakeoverSourceId(takeoverIndexCount++));
  }

  /** No worker waits for this index, so it follows the counted exchange. */
  private boolean startLateIndexTask() {
    if (!table.hasReached(HeldUnit.Phase.READY) && links.getEpoch().getIsRecovery()) {
      return false;
    }
    List<HeldUnit> units =
        table.listUnits().stream()
            .filter(unit -> table.isHome(unit) && needsOtherIndex(unit))
            .toList();
    return startSharedIndexTask(
        units,
        () -> {
          hasStartedLateIndex = true;
          return grid.getSourceId(Grid.Source.LATE_HOME_UNITS);
        });
  }

  /** Opens one of {@code units}, or else indexes them all. Returns whether a task has started. */
  private boolean startSharedIndexTask(List<HeldUnit> units, IntSupplier sourceIdAllocator) {
    for (HeldUnit unit : units) {
      if (unit.unit == null && !unit.isBusy && startUnitTask(unit)) {
        return true;
      }
    }
    if (units.isEmpty() || units.stream().anyMatch(unit -> unit.unit == null)) {
      return false;
    }
    deriveIndex(sourceIdAllocator.getAsInt(), units, () -> {});
    return true;
  }

  private boolean startOwnedUnitTask() {
    // A worker that has joined prepares its home units while their standbys run them.
    boolean preparesHome = !hasStartedHomeIndex && table.countOwnedUnits() == 0 && hasJoined();
    List<HeldUnit> homeUnits = new ArrayList<>();
    boolean areHomeUnitsOpen = true;
    for (HeldUnit unit : table.listUnits()) {
      boolean isNeeded = unit.isOwned() || (preparesHome && table.isHome(unit));
      if (isNeeded && !unit.isBusy && !unit.isRequested && startUnitTask(unit)) {
        return true;
      }
      if (!hasStartedHomeIndex && table.isHome(unit)) {
        areHomeUnitsOpen &=
            unit.owner != HeldUnit.Owner.UNDECIDED && (!isNeeded || unit.unit != null);
        if (isNeeded) {
          homeUnits.add(unit);
        }
      }
    }
    if (hasStartedHomeIndex || !areHomeUnitsOpen || (homeUnits.isEmpty() && hasJoined())) {
      return false;
    }
    deriveHomeIndex(homeUnits);
    return !homeUnits.isEmpty();
  }

  /** Returns whether this worker has joined, and would index only a part of its home units now. */
  boolean isPreparing() {
    return hasJoined()
        && !hasStartedHomeIndex
        && table.listUnits().stream().anyMatch(table::isHome);
  }

  private boolean hasJoined() {
    return grid.getPlacement().getBindingEpoch(grid.getLocalSlot()) > 0 || table.isExcluded();
  }

  private boolean startUnitTask(HeldUnit unit) {
    boolean isRestorable = unit.isOwned() && !unit.awaitsBackups;
    if (isRestorable && !unit.hasValues && unit.restorer == null) {
      requestCheckpoint(unit);
    }
    if (unit.unit == null) {
      requestInputs(unit);
      HeldUnit.Inputs inputs = unit.inputs;
      if (inputs == null
          || (openingBytes > 0 && openingBytes + unit.cost > memory.getMaxOpeningBytes())) {
        return false;
      }
      openUnit(unit, inputs);
      return true;
    }
    Unit opened = unit.unit;
    Consumer<Unit> restorer = unit.restorer;
    if (isRestorable && restorer != null) {
      unit.restorer = null;
      unit.hasValues = true;
      unit.hasProgress = true;
      submitTask(
          unit,
          "restore",
          () -> {
            restorer.accept(opened);
            return opened;
          },
          (_, _) -> {});
      return true;
    }
    if (needsOtherIndex(unit) && !needsTakeoverIndex(unit)) {
      submitTask(
          unit,
          "index",
          unit.verifyAfter(() -> SourceIndex.derive(job, Section.EXPLICIT, List.of(opened))),
          (index, _) -> unit.sourceIndex = index);
      return true;
    }
    return false;
  }

  private <T> void submitTask(
      HeldUnit unit, String name, Callable<T> task, ObjLongConsumer<T> onResult) {
    unit.isBusy = true;
    executor.submitTimedTask(
        TaskExecutor.Priority.NORMAL,
        name,
        task,
        (result, nanos) -> {
          unit.isBusy = false;
          onResult.accept(result, nanos);
          onEvent.run();
        });
  }

  private void requestInputs(HeldUnit unit) {
    if (unit.hasRequestedInputs || !hasBlock(unit)) {
      return;
    }
    unit.hasRequestedInputs = true;
    BlockId id = getBlock(unit).getId();
    MemorySegment built = builtBlocks.findBlock(id);
    if (built != null) {
      requestVertexValues(unit, BlockContent.ofMemory(built));
    } else if (jobCache.get(id) instanceof BlockContent content && !content.isDamaged()) {
      requestVertexValues(unit, content);
    } else {
      blocks.mapBlock(
          getBlock(unit),
          content -> {
            // The leader learns from the cache that the file would outlive its deletion.
            jobCache.put(id, content);
            requestVertexValues(unit, content);
            onEvent.run();
          });
    }
  }

  private void requestVertexValues(HeldUnit unit, BlockContent edges) {
    Map<String, double[]> vertexValues = new TreeMap<>();
    Runnable finishIfComplete =
        () -> {
          if (vertexValues.size() == valueLoaders.size()) {

            unit.inputs = new HeldUnit.Inputs(edges, vertexValues);
          }
        };
    finishIfComplete.run();
    valueLoaders.forEach((name, loader) ->
        loader.loadPartition(
            unit.index,
            values -> {
              loader.releasePartition(unit.index);
              vertexValues.put(name, values);
              finishIfComplete.run();
              onEvent.run();
            }));
  }

  private void openUnit(HeldUnit unit, HeldUnit.Inputs inputs) {
    record Opened(Unit unit, BlockContent content, @Nullable UnitTotals totals) {}
    boolean needsTotals = EpochPlanner.startsTasksEarly(links.getEpoch(), job);
    unit.inputs = null;
    openingBytes += unit.cost;
    submitTask(
        unit,
        "open",
        () -> {
          BlockContent[] content = {inputs.edges()};
          UnaryOperator<MemorySegment> copyStore =
              copy -> {
                content[0] = copies.storeBlock(copy);
                return content[0].getSegment();
              };
          Unit opened =
              inputs
                  .edges()
                  .decodeVerified(
                      block -> job.openUnit(unit.index, block, inputs.vertexValues(), copyStore));
          if (content[0] != inputs.edges()) {
            content[0].verifyRange(content[0].getSegment());
          }
          return new Opened(opened, content[0], needsTotals ? opened.computeTotals() : null);
        },
        (opened, nanos) -> {
          openingBytes -= unit.cost;
          unit.unit = opened.unit();
          unit.content = opened.content();
          if (unit.isOwned() && unit.totals == null && opened.totals() != null) {
            unit.totals = opened.totals();
            board.putOwnedUnit(unit.advanceStatus());
          }
          meter.recordTask(SpeedMeter.OPEN_CLASS, opened.unit().getDenseWork(), nanos);
          board.markChanged();
        });
  }

  /** A later commit releases the checkpoint of the assignment, so a takeover asks the leader. */
  private void requestCheckpoint(HeldUnit unit) {
    if (unit.hasRequestedCheckpoint) {
      return;
    }
    unit.hasRequestedCheckpoint = true;
    if (links.getEpoch().getId() == 0) {
      readCheckpoint(unit, assignment.getCheckpoint());
      return;
    }
    unitsAwaitingCommit.add(unit);
    if (unitsAwaitingCommit.size() == 1) {
      control.fetchLastCommit(commit -> {
        Manifest checkpoint = requireNonNullElse(commit.checkpoint(), assignment.getCheckpoint());
        List<HeldUnit> units = List.copyOf(unitsAwaitingCommit);
        unitsAwaitingCommit.clear();
        units.forEach(awaiting -> readCheckpoint(awaiting, checkpoint));
        onEvent.run();
      });
    }
  }

  private void readCheckpoint(HeldUnit unit, Manifest checkpoint) {
    findEntry(checkpoint.getEntriesList(), unit.index)
        .ifPresentOrElse(entry -> checkpoints.queueRead(unit, entry), () -> unit.hasValues = true);
  }

  private void deriveHomeIndex(List<HeldUnit> units) {
    hasStartedHomeIndex = true;
    if (units.isEmpty()) {
      hasHomeIndex = true;
      return;
    }
    deriveIndex(grid.getSourceId(Grid.Source.HOME_UNITS), units, () -> hasHomeIndex = true);
  }

  private void deriveIndex(int sourceId, List<HeldUnit> units, Runnable onDerived) {
    units.forEach(unit -> unit.hasSharedIndex = true);
    SourceIndex.Builder builder =
        SourceIndex.builder(job, sourceId, units.stream().map(HeldUnit::getUnit).toList());
    List<Runnable> readTasks = builder.listReadTasks();
    runInParallel(
        IntStream.range(0, units.size())
            .mapToObj(
                index -> units.get(index).verifyAfter(Executors.callable(readTasks.get(index))))
            .toList(),
        () ->
            runInParallel(
                builder.listMergeTasks().stream().map(Executors::callable).toList(),
                () ->
                    executor.submitTask(
                        TaskExecutor.Priority.NORMAL,
                        "index",
                        builder::build,
                        index -> {
                          onDerived.run();
                          units.forEach(unit -> unit.sourceIndex = index);
                          onEvent.run();
                        })));
  }

  /** Runs {@code tasks} on all threads, each of which takes the next one when it is free. */
  private void runInParallel(List<Callable<Object>> tasks, Runnable onFinished) {
    Queue<Callable<Object>> queue = new ConcurrentLinkedQueue<>(tasks);
    int[] runningCount = {Math.clamp(tasks.size(), 1, executor.getThreadCount())};
    for (int count = runningCount[0]; count > 0; count--) {
      executor.submitTask(
          TaskExecutor.Priority.NORMAL,
          "index",
          () -> {
            for (Callable<Object> task = queue.poll(); task != null; task = queue.poll()) {
              task.call();
            }
            return queue;
          },
          _ -> {
            if (--runningCount[0] == 0) {
              onFinished.run();
            }
          });
    }
  }
}
