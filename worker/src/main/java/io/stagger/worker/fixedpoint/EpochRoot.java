package io.stagger.worker.fixedpoint;

import static java.util.Objects.requireNonNull;

import io.stagger.api.StaggerException;
import io.stagger.api.fixedpoint.Certificate;
import io.stagger.api.fixedpoint.FixedPointJob;
import io.stagger.transport.proto.CommitKind;
import io.stagger.transport.proto.JobSummary;
import io.stagger.transport.proto.Manifest;
import io.stagger.transport.runtime.EventLoop;
import io.stagger.worker.fixedpoint.proto.Directive;
import io.stagger.worker.fixedpoint.proto.Epoch;
import io.stagger.worker.fixedpoint.proto.Progress;
import io.stagger.worker.fixedpoint.proto.Report;
import io.stagger.worker.fixedpoint.unit.ExchangeMode;
import io.stagger.worker.fixedpoint.unit.UnitJob;
import io.stagger.worker.fixedpoint.unit.UnitTotals;
import io.stagger.worker.runtime.TaskExecutor;
import io.stagger.worker.stage.Placement;
import io.stagger.worker.stage.StageContext;
import io.stagger.worker.stage.StageControl;
import java.util.OptionalDouble;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What a worker does for the epochs that it has started: it certifies and commits their values, and
 * starts the next epoch. No eager task waits for it.
 */
final class EpochRoot {
  private static final Logger LOG = LoggerFactory.getLogger(EpochRoot.class);

  /** Only constant aggregates converge under any delay. */
  private static final int MAX_FRESH_ROUNDS = 12;

  private static final Certificate NO_BOUND = new Certificate(Double.POSITIVE_INFINITY, 1);

  /** What the root has received for one epoch. */
  private static final class Round {
    final Epoch epoch;
    final long startNanos;
    @Nullable Report published;
    @Nullable Report blocks;
    @Nullable Certificate certificate;
    @Nullable JobSummary summary;
    OptionalDouble taskEstimate = OptionalDouble.empty();
    double taskResidual;
    @Nullable UnitTotals taskTotals;
    boolean needsExactEpochs;

    Round(Epoch epoch, long startNanos) {
      this.epoch = epoch;
      this.startNanos = startNanos;
    }
  }

  private final Grid grid;
  private final UnitJob job;
  private final EventLoop loop;
  private final StageControl control;
  private final TaskExecutor executor;
  private final ReportTree tree;
  private final StatusBoard board;
  private final EpochPlanner planner;
  private final CheckpointTimer timer;
  private final Solver solver;
  private final SolveTimer solveTimer;
  private final Consumer<Epoch> epochStarter;
  private final boolean resumesCheckpoint;

  /** The current epoch, if this worker is its root. */
  private @Nullable Round round;

  /** The snapshot that this worker has yet to commit. Later epochs may run meanwhile. */
  private @Nullable Round snapshot;

  private long improvementNanos;

  EpochRoot(
      StageContext context,
      Grid grid,
      UnitJob job,
      TaskExecutor executor,
      ReportTree tree,
      StatusBoard board,
      EpochPlanner planner,
      CheckpointTimer timer,
      Solver solver,
      SolveTimer solveTimer,
      Consumer<Epoch> epochStarter) {
    this.grid = grid;
    this.job = job;
    this.executor = executor;
    this.tree = tree;
    this.board = board;
    this.planner = planner;
    this.timer = timer;
    this.solver = solver;
    this.solveTimer = solveTimer;
    this.epochStarter = epochStarter;
    loop = context.getEventLoop();
    control = context;
    resumesCheckpoint = context.getAssignment().hasCheckpoint();
  }

  void startEpoch(Epoch epoch) {
    boolean isRoot = epoch.getRoot() == grid.getLocalSlot() && epoch.getId() >= 0;
    round = isRoot ? new Round(epoch, loop.nanoTime()) : null;
    improvementNanos = loop.nanoTime();
    solveTimer.startEpoch(epoch);
    if (epoch.getSnapshot() != Epoch.Snapshot.NONE) {
      timer.onSnapshotStarted(epoch.getProgress().getRounds());
      planner.setHasUnconfirmedSnapshot(true);
      snapshot = round;
    } else if (epoch.getIsRecovery()) {
      snapshot = null;
    }
  }

  /** Continues {@code epoch} for a root that has left after it {@linkplain #isIdle was idle}. */
  void adoptEpoch(Epoch epoch, Progress progress) {
    round = new Round(epoch, loop.nanoTime());
    round.published = Report.getDefaultInstance();
    round.certificate = epoch.getContent() == Epoch.Content.TOTALS ? NO_BOUND : null;
    improvementNanos = loop.nanoTime();
    planner.setProgress(progress);
    planner.setHasUnconfirmedSnapshot(false);
  }

  void releaseEpoch() {
    round = null;
  }

  /** Returns whether this worker awaits no report, solve or commit as a root. */
  boolean isIdle() {
    return snapshot == null
        && (round == null || (round.published != null && isRunningTasks(round) && solver.isIdle()));
  }

  boolean isRoot() {
    return round != null;
  }

  boolean isCommitting() {
    return snapshot != null;
  }

  void onGlobalReport(Report report, @Nullable UnitTotals totals) {
    Round target = report.getKind() == Report.Kind.BLOCKS ? snapshot : round;
    if (target == null || target.epoch.getId() != report.getEpochId()) {
      return;
    }
    switch (report.getKind()) {
      case PUBLISHED -> {
        target.published = report;
        tree.sendDirective(
            Directive.newBuilder().setPublished(TotalsCodec.encodeTotals(requireNonNull(totals))));
      }
      case RESIDUAL -> {
        if (checkCoverage(target, report, grid.getUnitCount())) {
          computeCertificate(
              () -> job.computeCertificate(requireNonNull(totals)),
              certificate ->
                  onCertificate(target, report, checkCertificate(target.epoch, certificate)));
        }
      }
      case BLOCKS -> {
        target.blocks = report;
        commitIfComplete(target);
      }
      case TASKS -> {
        UnitTotals sum = requireNonNull(totals);
        // The balances have different ages, so their sum can be negative.
        double taskResidual = Math.abs(sum.residual());
        double residual = taskResidual * Convergence.computeResidualFactor(planner.getProgress());
        computeCertificate(
            () -> job.estimateCertificate(new UnitTotals(residual, sum.aggregates(), sum.depth())),
            estimate -> {
              target.taskEstimate = OptionalDouble.of(estimate.errorBound());
              target.taskResidual = taskResidual;
              target.taskTotals = sum;
              finishStep(target);
            });
      }
      case UNRECOGNIZED ->
          throw new IllegalStateException("unexpected report kind " + report.getKindValue());
    }
  }

  /**
   * Checks that {@code report} has each published state exactly {@code multiplicity} times. The
   * protocol ensures that, but a certificate must not depend on it.
   */
  private boolean checkCoverage(Round target, Report report, int multiplicity) {
    Report published = requireNonNull(target.published);
    if (published.getUnitCount() == grid.getUnitCount()
        && report.getUnitCount() == grid.getUnitCount()
        && report.getToken() == published.getToken() * multiplicity) {
      return true;
    }
    control.restartStage(
        "the %s report of epoch %d does not cover each of %d units exactly once"
            .formatted(report.getKind(), report.getEpochId(), grid.getUnitCount()));
    return false;
  }

  private void computeCertificate(Supplier<Certificate> task, Consumer<Certificate> onResult) {
    executor.submitTask(TaskExecutor.Priority.URGENT, "reduce root", task::get, onResult);
  }

  /**
   * A recovery certifies values that a run without faults never would, such as initial ones. So
   * does the first epoch after a checkpoint, which may lack some units.
   */
  private Certificate checkCertificate(Epoch epoch, Certificate certificate) {
    if (!Double.isNaN(certificate.errorBound()) && Double.isFinite(certificate.resultScale())) {
      return certificate;
    }
    boolean followsFault = epoch.getIsRecovery() || (epoch.getId() == 0 && resumesCheckpoint);
    if (followsFault && epoch.getSnapshot() != Epoch.Snapshot.FINAL) {
      return NO_BOUND;
    }
    throw StaggerException.invalidInput(
        "reduceGlobal returned errorBound %s and resultScale %s, expected numbers"
            .formatted(certificate.errorBound(), certificate.resultScale()));
  }

  private void onCertificate(Round target, Report report, Certificate certificate) {
    double bound = certificate.errorBound();
    if (!target.equals(round)) {
      return;
    }
    Progress previous = planner.getProgress();
    Progress progress =
        previous.toBuilder()
            .setErrorBound(bound)
            .setTakeoverCount(
                Math.max(0, previous.getTakeoverCount() - (target.epoch.getIsRecovery() ? 0 : 1)))
            .setExchangeBytes(previous.getExchangeBytes() + report.getExchangeBytes())
            .setCertificateBytes(previous.getCertificateBytes() + report.getCertificateBytes())
            .build();
    LOG.debug(
        "round {}: estimate {}, bound {}", progress.getRounds(), progress.getEstimate(), bound);
    target.certificate = certificate;
    target.summary =
        Convergence.createSummary(progress, progress.getRounds(), progress.getExchanges())
            .putMetrics("exchangeBytes", (double) progress.getExchangeBytes())
            .putMetrics("certificateBytes", (double) progress.getCertificateBytes())
            .build();
    if (target.epoch.getSnapshot() == Epoch.Snapshot.FINAL && !isFinal(target)) {
      target.needsExactEpochs =
          job.getMode() == ExchangeMode.CHANGES
              && Convergence.hasReachedRoundingError(progress, bound);
      progress = Convergence.recordFailure(progress, bound);
    }
    planner.setProgress(progress);
    commitIfComplete(target);
    if (isFinal(target)) {
      return;
    }
    if (target.epoch.getSchedule() != Epoch.Schedule.EAGER) {
      if (target.epoch.getSnapshot() == Epoch.Snapshot.FINAL) {
        tree.sendDirective(Directive.newBuilder().setProgress(progress));
      }
      finishStep(target);
    } else if (target.needsExactEpochs) {
      startNextEpoch(target, Epoch.Content.TOTALS, Epoch.Snapshot.NONE);
    } else if (bound <= job.getJob().getTolerance()) {
      startNextEpoch(target, Epoch.Content.TOTALS, Epoch.Snapshot.FINAL);
    } else {
      tree.sendDirective(Directive.newBuilder().setProgress(progress));
      solver.onMissedTolerance();
    }
  }

  /** Returns whether the commit of {@code target} completes the job. */
  private boolean isFinal(Round target) {
    if (target.certificate == null || target.epoch.getSnapshot() == Epoch.Snapshot.NONE) {
      return false;
    }
    return job.getJob().getFixedRoundCount() > 0
        ? target.epoch.getSnapshot() == Epoch.Snapshot.FINAL
        : target.certificate.errorBound() <= job.getJob().getTolerance();
  }

  /** A fixed round count cannot recover a unit, so it ends the attempt for a leaving worker. */
  private boolean needsHandover() {
    Placement placement = grid.getPlacement();
    return placement.isHandoverRequested()
        || (job.getJob().getFixedRoundCount() > 0
            && IntStream.range(0, grid.getSlotCount()).anyMatch(placement::isLeaving));
  }

  private void commitIfComplete(Round target) {
    if (target.blocks == null
        || target.certificate == null
        || !checkCoverage(target, target.blocks, 1)) {
      return;
    }
    double scale = target.certificate.resultScale();
    Manifest manifest =
        Manifest.newBuilder()
            .setSequence(target.epoch.getId())
            .setPartitionCount(grid.getUnitCount())
            .addAllEntries(target.blocks.getEntriesList())
            // A stored 0.0 means no scale, so -0.0 stands for the factor 0.
            .setResultScale(scale == 0 ? -0.0 : scale)
            .setSummary(requireNonNull(target.summary))
            .setAllowsPartialRestore(!isFinal(target) && job.getJob().getFixedRoundCount() == 0)
            .build();
    CommitKind kind =
        isFinal(target)
            ? CommitKind.COMMIT_KIND_FINAL
            : needsHandover() ? CommitKind.COMMIT_KIND_HANDOVER : CommitKind.COMMIT_KIND_CHECKPOINT;
    control.commit(
        kind,
        manifest,
        isCommitted -> {
          if (!isCommitted) {
            control.fetchLastCommit(commit -> {
              planner.raiseEpochId(commit.nextSequence());
              finishCommit(target);
              if (isFinal(target) && target.equals(round)) {
                startNextEpoch(target, Epoch.Content.TOTALS, Epoch.Snapshot.FINAL);
              }
            });
          } else if (kind == CommitKind.COMMIT_KIND_CHECKPOINT) {
            if (target.equals(snapshot)) {
              planner.setHasUnconfirmedSnapshot(false);
              tree.sendDirective(Directive.newBuilder().setIsCommitted(true));
            }
            finishCommit(target);
          }
        });
  }

  private void finishCommit(Round target) {
    if (target.equals(snapshot)) {
      snapshot = null;
    }
  }

  private boolean isCheckpointDue() {
    return snapshot == null && (timer.isDue(planner.countRounds()) || needsHandover());
  }

  /** Starts the epoch that follows a BARRIER or EXACT one, once all its reports have arrived. */
  private void finishStep(Round target) {
    Epoch epoch = target.epoch;
    if (!target.equals(round)
        || target.taskEstimate.isEmpty()
        || (epoch.getContent() == Epoch.Content.TOTALS && target.certificate == null)
        || isFinal(target)) {
      return;
    }
    board.setResidual(target.taskResidual);
    FixedPointJob definition = job.getJob();
    boolean isExact = epoch.getSchedule() == Epoch.Schedule.EXACT;
    Progress previous = planner.getProgress();
    long rounds = previous.getRounds() + 1;
    double estimate =
        isExact
            ? requireNonNull(target.certificate).errorBound()
            : target.taskEstimate.getAsDouble();
    Progress progress =
        Convergence.recordEstimate(previous, estimate, rounds).toBuilder()
            .setRounds(rounds)
            .build();
    planner.setProgress(progress);
    fixAggregatesIfDue(estimate);
    boolean isFinal;
    if (definition.getFixedRoundCount() > 0) {
      isFinal = rounds == definition.getFixedRoundCount();
    } else if (isExact) {
      // The rate across a recovery is not that of one round.
      double bound =
          epoch.getIsRecovery() ? estimate : Convergence.predictBound(previous, estimate);
      isFinal = bound <= definition.getTolerance();
    } else {
      isFinal =
          estimate <= definition.getTolerance() || target.taskResidual == 0 || isStalled(rounds);
    }
    Epoch.Snapshot next =
        isFinal
            ? Epoch.Snapshot.FINAL
            : isCheckpointDue() ? Epoch.Snapshot.CHECKPOINT : Epoch.Snapshot.NONE;
    boolean sendsTotals = isExact || target.needsExactEpochs || next != Epoch.Snapshot.NONE;
    startNextEpoch(target, sendsTotals ? Epoch.Content.TOTALS : Epoch.Content.CHANGES, next);
  }

  private boolean isStalled(long rounds) {
    return job.getMode() == ExchangeMode.CHANGES
        && Convergence.isStalled(planner.getProgress(), rounds);
  }

  /**
   * Records the estimate of an eager epoch. The root starts a final snapshot if it is low enough.
   */
  void onEstimate(StatusBoard.Reduction reduction) {
    if (!Double.isFinite(reduction.residual())) {
      return;
    }
    solveTimer.recordEstimate(reduction);
    Progress previous = planner.getProgress();
    long rounds = planner.countRounds();
    Progress progress = Convergence.recordEstimate(previous, reduction.estimate(), rounds);
    planner.setProgress(progress);
    long nowNanos = loop.nanoTime();
    if (progress.getMinEstimate() != previous.getMinEstimate()) {
      improvementNanos = nowNanos;
    }
    Round target = round;
    if (target == null || !isRunningTasks(target)) {
      return;
    }
    if (fixAggregatesIfDue(reduction.estimate())) {
      tree.sendDirective(
          Directive.newBuilder()
              .setConstantTotals(
                  TotalsCodec.encodeTotals(requireNonNull(board.findGlobalTotals()))));
    }
    // Rounds are short while the others wait for one worker, so a stall must also take time.
    boolean isStalled =
        isStalled(rounds) && nowNanos - improvementNanos >= improvementNanos - target.startNanos;
    boolean hasNewValues = board.countTasks() > 0 || target.certificate == null;
    if (hasNewValues
        && (reduction.estimate() <= job.getJob().getTolerance()
            || reduction.residual() == 0
            || isStalled)) {
      startNextEpoch(target, Epoch.Content.TOTALS, Epoch.Snapshot.FINAL);
    } else if (solveTimer.isDue() && board.hasConstantTotals()) {
      Epoch.Snapshot kind = isCheckpointDue() ? Epoch.Snapshot.CHECKPOINT : Epoch.Snapshot.NONE;
      startNextEpoch(target, Epoch.Content.TOTALS, kind);
    }
  }

  /**
   * Fresh aggregates remove the error in the total at once, but then keep every unit changing.
   * Returns whether they have become constant.
   */
  private boolean fixAggregatesIfDue(double estimate) {
    UnitTotals totals = board.findGlobalTotals();
    double tolerance = job.getJob().getTolerance();
    // The geometric mean of the first estimate and the tolerance is half of the way.
    boolean isDue =
        estimate * estimate <= planner.getProgress().getFirstEstimate() * tolerance
            || planner.countRounds() >= MAX_FRESH_ROUNDS;
    if (!isDue
        || totals == null
        || board.hasConstantTotals()
        || !job.getJob().acceptsConstantAggregates()) {
      return false;
    }
    board.setConstantTotals(totals);
    return true;
  }

  private boolean isRunningTasks(Round target) {
    return target.epoch.getSchedule() == Epoch.Schedule.EAGER
        && (target.epoch.getContent() != Epoch.Content.TOTALS || target.certificate != null)
        && !isFinal(target);
  }

  /** Starts a checkpoint of an eager epoch, if one is due and has new values to store. */
  void startCheckpointIfDue() {
    Round target = round;
    if (target != null && isRunningTasks(target) && isCheckpointDue()) {
      int minTaskCount = job.getMode() == ExchangeMode.CHANGES ? grid.getUnitCount() : 1;
      if (needsHandover()
          || (board.countTasks() >= minTaskCount && !solveTimer.isAwaitingEstimate())) {
        startNextEpoch(target, Epoch.Content.TOTALS, Epoch.Snapshot.CHECKPOINT);
      }
    }
  }

  private void startNextEpoch(Round target, Epoch.Content content, Epoch.Snapshot kind) {
    Epoch.Builder next = planner.planNextEpoch(content, kind, planner.chooseExcludedSlots());
    if (target.needsExactEpochs) {
      next.setSchedule(Epoch.Schedule.EXACT);
    }
    if (target.taskTotals != null) {
      planner.simplifyStep(next, target.taskTotals);
    }
    epochStarter.accept(next.build());
  }
}
