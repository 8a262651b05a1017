package io.stagger.worker.fixedpoint.control;

import io.stagger.api.StaggerException;
import io.stagger.api.fixedpoint.Certificate;
import io.stagger.api.fixedpoint.FixedPointJob;
import io.stagger.transport.proto.JobSummary;
import io.stagger.transport.proto.Manifest;
import io.stagger.worker.fixedpoint.proto.Directive;
import io.stagger.worker.fixedpoint.proto.Report;
import io.stagger.worker.runtime.Checkpointer;
import io.stagger.worker.runtime.TaskExecutor;
import io.stagger.worker.stage.StageControl;
import java.util.EnumMap;
import java.util.Map;
import java.util.OptionalDouble;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The root's part of one step: it solves, certifies, commits, and issues the next directive. */
public final class StepRoot {
  private static final Logger LOG = LoggerFactory.getLogger(StepRoot.class);

  private final FixedPointJob job;
  private final Step step;
  private final ControlTree tree;
  private final TaskExecutor executor;
  private final Checkpointer checkpointer;
  private final StageControl control;
  private final BooleanSupplier isCheckpointDue;
  private final LongSupplier maxGatheredSize;
  private final Map<Report.Kind, Report> totals = new EnumMap<>(Report.Kind.class);

  private @Nullable Certificate certificate;
  private @Nullable Certificate estimate;
  private boolean hasCommitOutcome;

  public StepRoot(
      FixedPointJob job,
      ControlTree tree,
      TaskExecutor executor,
      Checkpointer checkpointer,
      StageControl control,
      BooleanSupplier isCheckpointDue,
      LongSupplier maxGatheredSize) {
    this.maxGatheredSize = maxGatheredSize;
    this.job = job;
    this.tree = tree;
    this.executor = executor;
    this.checkpointer = checkpointer;
    this.control = control;
    this.isCheckpointDue = isCheckpointDue;
    step = tree.getStep();
  }

  public boolean hasCommitOutcome() {
    return hasCommitOutcome;
  }

  public void onTotal(Report total) {
    totals.put(total.getKind(), total);
    switch (total.getKind()) {
      case TOTALS ->
          submitGlobalReduce(
              total,
              result -> {
                estimate = result;
                issueIfComplete();
              });
      case BLOCKS -> commitIfComplete();
      case CERTIFICATE ->
          submitGlobalReduce(
              total,
              result -> {
                certificate = checkCertificate(result);
                commitIfComplete();
                issueIfComplete();
              });
      case GATHER, UNRECOGNIZED ->
          throw new IllegalStateException("unexpected report kind " + total.getKindValue());
    }
  }

  private void submitGlobalReduce(Report total, Consumer<Certificate> onResult) {
    executor.submitTask(
        TaskExecutor.Priority.URGENT,
        "reduce root",
        () -> Convergence.computeCertificate(job, total),
        onResult);
  }

  private static Certificate checkCertificate(Certificate certificate) {
    if (Double.isNaN(certificate.errorBound()) || !Double.isFinite(certificate.resultScale())) {
      throw StaggerException.invalidInput(
          "reduceGlobal returned errorBound %s and resultScale %s, expected numbers"
              .formatted(certificate.errorBound(), certificate.resultScale()));
    }
    return certificate;
  }

  private boolean hasConverged() {
    return certificate != null
        && (job.getFixedRoundCount() > 0 || certificate.errorBound() <= job.getTolerance());
  }

  private boolean isCurrent() {
    return tree.getStep().getId() == step.getId();
  }

  private void commitIfComplete() {
    Report blocks = totals.get(Report.Kind.BLOCKS);
    Report residuals = totals.get(Report.Kind.CERTIFICATE);
    if (blocks == null || residuals == null || certificate == null) {
      return;
    }
    JobSummary.Builder summary =
        Convergence.createSummary(
                step.directive().getProgress().toBuilder().setErrorBound(certificate.errorBound()))
            .putMetrics("exchangeBytes", (double) residuals.getExchangeBytes())
            .putMetrics("certificateBytes", (double) residuals.getCertificateBytes());
    Manifest manifest =
        Manifest.newBuilder()
            .setSequence(step.getId())
            .setPartitionCount(blocks.getPartitionCount())
            .addAllEntries(blocks.getEntriesList())
            // A stored 0.0 means no scale, so -0.0 stands for the factor 0.
            .setResultScale(certificate.resultScale() == 0 ? -0.0 : certificate.resultScale())
            .setSummary(summary)
            .build();
    checkpointer.commitRound(
        manifest,
        hasConverged(),
        isCommitted -> {
          hasCommitOutcome = true;
          if (isCommitted || !hasConverged() || !isCurrent()) {
            return;
          }
          if (job.getFixedRoundCount() > 0) {
            control.restartStage("the result of a fixed round count lost a holder");
          } else {
            tree.issueRestart(step.directive().getPlan());
          }
        });
  }

  private void issueIfComplete() {
    Report total = totals.get(Report.Kind.TOTALS);
    if (total == null
        || estimate == null
        || (step.hasSnapshot() && certificate == null)
        || hasConverged()
        || !isCurrent()) {
      return;
    }
    OptionalDouble errorBound =
        certificate == null ? OptionalDouble.empty() : OptionalDouble.of(certificate.errorBound());
    Directive.Builder next =
        Convergence.planNextStep(
            job,
            step.directive(),
            total,
            estimate.errorBound(),
            errorBound,
            isCheckpointDue.getAsBoolean());
    next.setPlan(step.directive().getPlan());
    if (!Convergence.isNearEnd(job, next.getProgress())) {
      LoadChanges.applyTotals(step, total, next);
    }
    Convergence.planAcceleration(
        job,
        step.directive(),
        total,
        step.roles().hasSameSolvers(tree.findRoles(next.build())),
        maxGatheredSize.getAsLong(),
        next);
    if (next.getHandoversCount() > 0) {
      next.setClearsHistory(true);
    }
    LOG.debug(
        "exchange {}: estimate {}, bound {}, {} moves, lagging workers {}",
        step.directive().getProgress().getExchanges(),
        next.getProgress().getEstimate(),
        errorBound,
        next.getHandoversCount(),
        next.getPlan().getLaggingWorkersList());
    tree.issueDirective(next);
  }
}
