package io.stagger.worker.fixedpoint;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.stagger.storage.BlockContent;
import io.stagger.transport.runtime.EventLoop;
import io.stagger.worker.fixedpoint.proto.Epoch;
import io.stagger.worker.fixedpoint.proto.Report;
import io.stagger.worker.fixedpoint.proto.Totals;
import io.stagger.worker.fixedpoint.unit.ExchangeMode;
import io.stagger.worker.fixedpoint.unit.Outbox;
import io.stagger.worker.fixedpoint.unit.Section;
import io.stagger.worker.fixedpoint.unit.SourceIndex;
import io.stagger.worker.fixedpoint.unit.TotalsOutbox;
import io.stagger.worker.fixedpoint.unit.Unit;
import io.stagger.worker.fixedpoint.unit.UnitJob;
import io.stagger.worker.fixedpoint.unit.UnitTotals;
import io.stagger.worker.runtime.TaskExecutor;
import io.stagger.worker.stage.StageContext;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import java.util.function.ObjLongConsumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Takes each owned unit through the {@linkplain HeldUnit.Phase phases} of the current epoch. */
final class UnitRunner {
  /** The events that concern other parts of the worker. */
  interface Listener {
    void onEvent();

    /** {@code unit} has the exact inbound sums of this epoch, and has run no task since. */
    void onTotalsApplied(HeldUnit unit);

    /** The additive state cannot continue. With {@code needsExactEpochs}, it never can again. */
    void onInvalidState(boolean needsExactEpochs);
  }

  /** The result of a task on one unit. */
  record TaskResult(
      UnitTotals totals,
      long work,
      double pendingChange,
      double @Nullable [] frozenValues,
      Backups.@Nullable Content backup,
      StatusBoard.@Nullable Reduction reduction) {}

  /** A task with the contributions of a smaller share of the units would be wasted. */
  private static final double MIN_EARLY_COVERAGE = 0.75;

  private final Grid grid;
  private final UnitJob job;
  private final EventLoop loop;
  private final RandomGenerator random;
  private final TaskExecutor executor;
  private final Links links;
  private final StatusBoard board;
  private final Inboxes inboxes;
  private final UnitTable table;
  private final Exchange exchange;
  private final ReportTree tree;
  private final SnapshotWriter writer;
  private final Backups backups;
  private final SpeedMeter meter;
  private final Listener listener;

  /** What the units have produced in this epoch, and this worker has yet to send. */
  private final Map<Report.Kind, Report.Builder> reports = new EnumMap<>(Report.Kind.class);

  private final Map<SourceIndex, TotalsOutbox> totalsOutboxes = new LinkedHashMap<>();
  private final List<SnapshotWriter.FrozenUnit> frozenUnits = new ArrayList<>();
  private @Nullable UnitTotals publishedTotals;
  private boolean awaitsCertificate;

  UnitRunner(
      StageContext context,
      Grid grid,
      UnitJob job,
      TaskExecutor executor,
      Links links,
      StatusBoard board,
      Inboxes inboxes,
      UnitTable table,
      Exchange exchange,
      ReportTree tree,
      SnapshotWriter writer,
      Backups backups,
      SpeedMeter meter,
      Listener listener) {
    this.grid = grid;
    this.job = job;
    this.executor = executor;
    this.links = links;
    this.board = board;
    this.inboxes = inboxes;
    this.table = table;
    this.exchange = exchange;
    this.tree = tree;
    this.writer = writer;
    this.backups = backups;
    this.meter = meter;
    this.listener = listener;
    loop = context.getEventLoop();
    random = context.getRandom();
    table.listUnits().forEach(unit -> unit.lastTaskNanos = loop.nanoTime());
  }

  void startEpoch(Epoch epoch) {
    reports.clear();
    totalsOutboxes.clear();
    frozenUnits.clear();
    publishedTotals = null;
    if (epoch.hasPublishedTotals()) {
      setPublishedTotals(TotalsCodec.decodeTotals(epoch.getPublishedTotals()));
    }
    awaitsCertificate = epoch.getSnapshot() == Epoch.Snapshot.FINAL && !table.isExcluded();
  }

  void setPublishedTotals(UnitTotals totals) {
    publishedTotals = totals;
    board.setGlobalTotals(totals);
  }

  /** The certificate of this epoch has missed the tolerance. */
  void resumeTasks() {
    awaitsCertificate = false;
  }

  boolean isAwaitingCertificate() {
    return awaitsCertificate;
  }

  /** Returns whether this worker has sent all that its units have produced. */
  boolean hasSentReports() {
    return reports.isEmpty();
  }

  /** Makes the transitions that need no task, and sends what is complete. */
  void advanceUnits() {
    Epoch epoch = links.getEpoch();
    boolean startsEarly = EpochPlanner.startsTasksEarly(epoch, job);
    for (HeldUnit unit : table.listUnits()) {
      if (epoch.getContent() == Epoch.Content.CHANGES
          && unit.isAvailable(HeldUnit.Phase.UNPUBLISHED)) {
        if (unit.totals == null || unit.generation != epoch.getGeneration()) {
          listener.onInvalidState(false);
          return;
        }
        recordPublication(unit, unit.totals, null);
      }
      if (epoch.getContent() != Epoch.Content.TOTALS
          && (hasAllInputs(unit) || (startsEarly && hasNewEarlyInputs(unit)))) {
        inboxes.takeCounted(unit.index).parcels().forEach(inboxes.getInbox(unit.index)::addChange);
        unit.phase = HeldUnit.Phase.READY;
      }
    }
    sendReportIfComplete(Report.Kind.PUBLISHED, HeldUnit.Phase.PUBLISHED);
    sendReportIfComplete(Report.Kind.RESIDUAL, HeldUnit.Phase.READY);
    sendReportIfComplete(Report.Kind.TASKS, HeldUnit.Phase.FINISHED);
  }

  private boolean hasAllInputs(HeldUnit unit) {
    return publishedTotals != null
        && unit.isAvailable(HeldUnit.Phase.PUBLISHED)
        && inboxes.getInbox(unit.index).getCoveredCount() >= grid.getUnitCount();
  }

  private boolean hasNewEarlyInputs(HeldUnit unit) {
    int coveredCount = inboxes.getInbox(unit.index).getCoveredCount();
    return (unit.isOwned() && unit.phase == HeldUnit.Phase.READY)
        ? coveredCount > 0
        : coveredCount >= MIN_EARLY_COVERAGE * grid.getUnitCount()
            && unit.isAvailable(HeldUnit.Phase.PUBLISHED)
            && board.findGlobalTotals() != null;
  }

  private void sendReportIfComplete(Report.Kind kind, HeldUnit.Phase phase) {
    if (!reports.containsKey(kind) || !table.hasReached(phase)) {
      return;
    }
    Report.Builder report = reports.remove(kind);
    Epoch epoch = links.getEpoch();
    if (kind == Report.Kind.PUBLISHED) {
      exchange.queueCountedBatch(takeOutlets(epoch), report.getUnitCount(), report.getToken());
      writer.queueUnits(epoch, List.copyOf(frozenUnits), report.getToken());
      totalsOutboxes.clear();
      frozenUnits.clear();
      if (epoch.hasPublishedTotals()) {
        return;
      }
    } else if (kind == Report.Kind.RESIDUAL) {
      exchange.takeByteCounts(report);
    } else {
      addPendingResidual(report);
    }
    tree.sendReport(epoch, report.setKind(kind));
  }

  /** A barrier's step leaves its changes in the outboxes, and hops continue after its tasks. */
  private void addPendingResidual(Report.Builder report) {
    int firstUnit = Collections.min(report.getTotalsMap().keySet());
    Totals totals = report.getTotalsOrThrow(firstUnit);
    double residual = totals.getResidual() + table.sumUnsentChanges();
    if (hasHops()) {
      double reported =
          report.getTotalsMap().values().stream().mapToDouble(Totals::getResidual).sum();
      residual = totals.getResidual() - reported + estimateResidual() + links.getBalance();
    }
    report.putTotals(firstUnit, totals.toBuilder().setResidual(residual).build());
  }

  /** Returns whether urgent changes are pushed and sent in this epoch. */
  boolean hasHops() {
    return job.getMode() == ExchangeMode.CHANGES
        && links.getEpoch().getSchedule() != Epoch.Schedule.EXACT;
  }

  private List<Outlet> takeOutlets(Epoch epoch) {
    if (epoch.getContent() == Epoch.Content.TOTALS) {
      return Outlet.listOutlets(totalsOutboxes, outbox -> (units, _) -> outbox.listSections(units));
    }
    return table.listOutlets();
  }

  private void addToReport(Report.Kind kind, HeldUnit unit, UnitTotals totals, long token) {
    Report.Builder report = reports.computeIfAbsent(kind, _ -> Report.newBuilder());
    report
        .setUnitCount(report.getUnitCount() + 1)
        .setToken(report.getToken() + token)
        .putTotals(unit.index, TotalsCodec.encodeTotals(totals));
  }

  /** Starts one task for which other workers wait, and returns whether there was one. */
  boolean startCountedTask() {
    Epoch epoch = links.getEpoch();
    for (HeldUnit unit : table.listUnits()) {
      if (epoch.getContent() != Epoch.Content.CHANGES
          && unit.isAvailable(HeldUnit.Phase.UNPUBLISHED)) {
        publishUnit(unit, epoch);
        return true;
      }
    }
    for (HeldUnit unit : table.listUnits()) {
      if (epoch.getContent() == Epoch.Content.TOTALS && hasAllInputs(unit)) {
        applyTotals(unit);
        return true;
      }
    }
    return false;
  }

  /** Starts a unit's one task of a BARRIER or EXACT epoch, and returns whether there was one. */
  boolean startStepTask() {
    for (HeldUnit unit : table.listUnits()) {
      if (unit.isAvailable(HeldUnit.Phase.READY)) {
        runTask(unit, null, _ -> {});
        return true;
      }
    }
    return false;
  }

  private void publishUnit(HeldUnit unit, Epoch epoch) {
    Unit opened = unit.getUnit();
    SourceIndex index = requireNonNull(unit.sourceIndex);
    boolean isTotals = epoch.getContent() == Epoch.Content.TOTALS;
    Supplier<UnitTotals> publisher;
    if (isTotals) {
      TotalsOutbox outbox = totalsOutboxes.computeIfAbsent(index, SourceIndex::createTotalsOutbox);
      boolean isExact =
          epoch.getSchedule() == Epoch.Schedule.EXACT || epoch.getProgress().getFailureCount() > 0;
      publisher = () -> opened.publishTotals(outbox, isExact);
    } else {
      Outbox outbox = table.getOutbox(index);
      publisher = () -> opened.publishValues(outbox);
    }
    unit.isBackupRequested |= epoch.getSnapshot() == Epoch.Snapshot.CHECKPOINT;
    // A final snapshot is about to store the same values.
    boolean needsBackup = epoch.getSnapshot() != Epoch.Snapshot.FINAL && backups.isDue(unit);
    unit.generation = epoch.getGeneration();
    submitTask(
        unit,
        "publish",
        isTotals,
        () -> {
          opened.clearSections();
          UnitTotals totals = publisher.get();
          double[] values = epoch.getSnapshot() == Epoch.Snapshot.NONE ? null : opened.copyValues();
          Backups.Content backup = needsBackup ? backups.encodeValues(opened.copyValues()) : null;
          return new TaskResult(totals, opened.getLastWork(), 0, values, backup, null);
        },
        (result, nanos) -> {
          meter.recordTask(SpeedMeter.PUBLISH_CLASS, result.work(), nanos);
          recordPublication(unit, result.totals(), result.frozenValues());
        });
  }

  private void recordPublication(HeldUnit unit, UnitTotals totals, double @Nullable [] values) {
    unit.phase = HeldUnit.Phase.PUBLISHED;
    unit.totals = totals;
    board.putOwnedUnit(unit.advanceStatus());
    addToReport(Report.Kind.PUBLISHED, unit, totals, random.nextLong());
    if (values != null) {
      frozenUnits.add(new SnapshotWriter.FrozenUnit(unit, values));
    }
  }

  private void applyTotals(HeldUnit unit) {
    Unit opened = unit.getUnit();
    Inbox.Counted counted = inboxes.takeCounted(unit.index);
    UnitTotals published = requireNonNull(publishedTotals);
    submitTask(
        unit,
        "residual",
        true,
        () -> {
          List<Section> sections =
              counted.parcels().stream().map(parcel -> parcel.unpackFor(opened)).toList();
          UnitTotals totals = opened.applyTotals(sections, published);
          return new TaskResult(totals, opened.getLastWork(), totals.residual(), null, null, null);
        },
        (result, nanos) -> {
          meter.recordTask(SpeedMeter.RESIDUAL_CLASS, result.work(), nanos);
          unit.phase = HeldUnit.Phase.READY;
          unit.residual = result.pendingChange();
          addToReport(Report.Kind.RESIDUAL, unit, result.totals(), counted.token());
          listener.onTotalsApplied(unit);
        });
  }

  /** Runs a dense task, in which {@code snapshot} is reduced. */
  void runEagerTask(
      HeldUnit unit, StatusBoard.Snapshot snapshot, Consumer<StatusBoard.Reduction> onReduction) {
    runTask(unit, snapshot, onReduction);
  }

  /** Without a {@code snapshot}, the task has the aggregates of the counted exchange. */
  private void runTask(
      HeldUnit unit,
      StatusBoard.@Nullable Snapshot snapshot,
      Consumer<StatusBoard.Reduction> onReduction) {
    Unit opened = unit.getUnit();
    boolean isExact = links.getEpoch().getSchedule() == Epoch.Schedule.EXACT;
    UnitTotals knownTotals = requireNonNull(isExact ? publishedTotals : board.findGlobalTotals());
    boolean isConstant = board.hasConstantTotals();
    boolean needsDenseTask =
        inboxes.isCongested() || !Arrays.equals(unit.usedAggregates, knownTotals.aggregates());
    // With any other residual, the unit decides whether a sparse task is enough.
    double residual = needsDenseTask ? 0 : board.getResidual();

    Inbox inbox = inboxes.getInbox(unit.index);
    unit.residual += inbox.getPendingChange();
    table.listOutboxes().forEach(local -> unit.residual += local.getPendingChange(unit.index));
    List<Parcel> parcels = inbox.takeChanges();
    Outbox outbox = table.getOutbox(requireNonNull(unit.sourceIndex));
    List<Outbox> outboxes = table.listOutboxes();
    boolean needsBackup = backups.isDue(unit);
    unit.hasProgress = true;
    unit.lastTaskNanos = loop.nanoTime();
    submitTask(
        unit,
        "sweep",
        isExact,
        () -> {
          StatusBoard.Reduction reduction = snapshot == null ? null : snapshot.reduce(job);
          double[] aggregates =
              requireNonNullElse(
                      reduction == null || isConstant ? null : reduction.global(), knownTotals)
                  .aggregates();
          parcels.forEach(parcel -> opened.queueSection(parcel.unpackFor(opened)));
          UnitTotals totals =
              isExact
                  ? opened.sweepTotals(aggregates)
                  : opened.runTask(aggregates, residual, outboxes, outbox);
          long work = opened.getLastWork();
          Backups.Content backup = needsBackup ? backups.encodeValues(opened.copyValues()) : null;
          return new TaskResult(totals, work, opened.getPendingChange(), null, backup, reduction);
        },
        (result, nanos) -> {
          if (isExact || result.work() >= opened.getDenseWork()) {
            meter.recordTask(SpeedMeter.DENSE_CLASS, result.work(), nanos);
            unit.usedAggregates = knownTotals.aggregates();
          }
          recordTask(unit, result, isExact, onReduction);
        });
  }

  private void recordTask(
      HeldUnit unit,
      TaskResult result,
      boolean isExact,
      Consumer<StatusBoard.Reduction> onReduction) {
    long denseWork = unit.getUnit().getDenseWork();
    double workShare = Math.min(1, (double) result.work() / (double) denseWork);

    unit.work += workShare;
    unit.taskCount++;
    unit.totals = result.totals();
    unit.residual = result.pendingChange();
    board.putOwnedUnit(unit.advanceStatus());
    if (result.reduction() == null) {
      unit.phase = HeldUnit.Phase.FINISHED;
      UnitTotals totals = result.totals();
      addToReport(
          Report.Kind.TASKS,
          unit,
          new UnitTotals(unit.residual, totals.aggregates(), totals.depth()),
          0);
    }
    if (!isExact && unit.getUnit().hasRejectedUpdate()) {
      listener.onInvalidState(true);
    } else if (result.reduction() != null) {
      onReduction.accept(result.reduction());
    }
  }

  /**
   * Calls {@code onResult} unless the epoch has ended. A damaged block can spoil a linear job's
   * changes, because the next totals replace them, and so only other tasks {@code
   * needVerification}.
   */
  private void submitTask(
      HeldUnit unit,
      String name,
      boolean needVerification,
      Callable<TaskResult> task,
      ObjLongConsumer<TaskResult> onResult) {
    long epochId = links.getEpoch().getId();
    BlockContent content = requireNonNull(unit.content);
    Callable<TaskResult> verifiedOnFailure =
        () -> {
          try {
            return task.call();
          } catch (RuntimeException | InternalError e) {
            content.verifyRange(content.getSegment());
            throw e;
          }
        };
    unit.isBusy = true;
    executor.submitTimedTask(
        TaskExecutor.Priority.NORMAL,
        name,
        needVerification || job.getMode() != ExchangeMode.CHANGES
            ? unit.verifyAfter(task)
            : verifiedOnFailure,
        (result, nanos) -> {
          unit.isBusy = false;
          table.markOutboxesChanged();
          board.markChanged();
          if (result.backup() != null) {
            backups.sendBackup(unit, result.backup());
          }
          if (epochId == links.getEpoch().getId()) {
            onResult.accept(result, nanos);
          }
          listener.onEvent();
        });
  }

  /** Returns this worker's part of the global residual, which is infinite while it is unknown. */
  double estimateResidual() {
    double residual =
        table.sumUnsentChanges() + inboxes.sumPendingChanges() + exchange.getEncodingChange();
    boolean isBusy = exchange.isEncoding();
    for (HeldUnit unit : table.listUnits()) {
      residual += unit.owner == HeldUnit.Owner.OTHER ? 0 : unit.residual;
      isBusy |= unit.isOwned() && unit.isBusy;
    }
    // A running task has taken its changes out of the outboxes.
    return residual + (isBusy && job.getMode() == ExchangeMode.MINIMA ? 1 : 0);
  }
}
