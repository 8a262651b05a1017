package io.stagger.worker.fixedpoint;

import io.stagger.api.StaggerException;
import io.stagger.api.fixedpoint.Certificate;
import io.stagger.api.fixedpoint.FixedPointJob;
import io.stagger.api.fixedpoint.RoundTotals;
import io.stagger.transport.proto.CommitKind;
import io.stagger.transport.proto.Manifest;
import io.stagger.worker.fixedpoint.proto.Directive;
import io.stagger.worker.fixedpoint.proto.Report;
import io.stagger.worker.fixedpoint.view.View;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The root's side of global rounds in one view: it starts one when the error estimate predicts
 * convergence or a checkpoint is due, certifies it and commits it.
 *
 * <p>A round starts only after the previous one has its certificate, so a member has one snapshot
 * at a time. It supersedes an earlier round whose blocks are not yet durable.
 */
final class GlobalRounds {
  private static final int SEQUENCE_BITS_PER_VIEW = 24;
  private static final int MIN_ROUNDS_PER_CHECKPOINT = 8;

  /** A snapshot that misses the tolerance costs more than a few surplus rounds. */
  private static final double PREDICTION_MARGIN = 1.9;

  private static final int MIN_RETRY_ROUNDS = 4;
  private static final int MAX_RETRY_ROUNDS = 64;

  private static final class Round {
    final Manifest.Builder manifest = Manifest.newBuilder();
    final boolean expectedFinal;

    boolean certified;
    boolean converged;

    Round(boolean expectedFinal) {
      this.expectedFinal = expectedFinal;
    }
  }

  private final JobRuntime runtime;
  private final FixedPointJob job;
  private final Convergence convergence;
  private final int partitionCount;
  private final Consumer<Directive> broadcaster;
  private long nextSequence;
  private @Nullable Round current;
  private int estimatesSinceCertificate;

  /** Doubles with each snapshot that was expected to meet the tolerance and missed it. */
  private int retryRounds;

  GlobalRounds(JobRuntime runtime, View view, Consumer<Directive> broadcaster) {
    this.runtime = runtime;
    this.broadcaster = broadcaster;
    job = runtime.getJob();
    convergence = runtime.convergence();
    partitionCount = view.getPartitionCount();
    nextSequence = view.getOrdinal() << SEQUENCE_BITS_PER_VIEW;
  }

  void onEstimate() {
    boolean mayStart = current == null || (current.certified && !current.converged);
    if (!mayStart || job.getFixedRoundCount() > 0) {
      return;
    }
    if (++estimatesSinceCertificate > retryRounds
        && PREDICTION_MARGIN * convergence.predictError() <= job.getTolerance()) {
      startRound(new Round(true));
    } else if (current == null && isCheckpointDue()) {
      startRound(new Round(false));
    }
  }

  boolean isOpen() {
    return current != null && (!current.certified || current.converged);
  }

  private boolean isCheckpointDue() {
    long elapsedNanos = runtime.context().getEventLoop().nanoTime() - convergence.getFreezeNanos();
    return estimatesSinceCertificate >= MIN_ROUNDS_PER_CHECKPOINT
        && elapsedNanos >= runtime.tuning().checkpointInterval().toNanos()
        && convergence.estimateRemainingRounds() >= MIN_ROUNDS_PER_CHECKPOINT;
  }

  void onRoundLimit() {
    startRound(new Round(true));
  }

  private void startRound(Round round) {
    current = round;
    long sequence = nextSequence++;
    round
        .manifest
        .setSequence(sequence)
        .setPartitionCount(partitionCount)
        .setSummary(convergence.toSummary().setGlobalRounds(convergence.getGlobalRoundCount() + 1));
    Directive.Kind kind =
        round.expectedFinal ? Directive.Kind.FREEZE_AND_STOP : Directive.Kind.FREEZE;
    broadcaster.accept(Directive.newBuilder().setKind(kind).setSequence(sequence).build());
  }

  /** Handles a report of all members. {@code aggregates} are those of the latest snapshot. */
  void onReport(Report report, double[] aggregates) {
    if (report.getPartitionCount() != partitionCount) {
      throw new IllegalStateException(
          "global round %d covers %d of %d partitions"
              .formatted(report.getSequence(), report.getPartitionCount(), partitionCount));
    }
    Round round = current;
    if (round == null || round.manifest.getSequence() != report.getSequence()) {
      return;
    }
    if (report.getEntriesCount() > 0) {
      round.manifest.addAllEntries(report.getEntriesList());
    } else {
      round
          .manifest
          .getSummaryBuilder()
          .putMetrics("exchangeBytes", (double) report.getExchangeBytes())
          .putMetrics("certificateBytes", (double) report.getCertificateBytes());
      RoundTotals totals =
          new RoundTotals(report.getResidual(), aggregates, report.getReductionDepth());
      certifyRound(round, job.reduceGlobal(totals));
    }
    if (round.certified && round.manifest.getEntriesCount() > 0) {
      runtime
          .context()
          .commit(
              round.converged ? CommitKind.COMMIT_KIND_FINAL : CommitKind.COMMIT_KIND_CHECKPOINT,
              round.manifest.build(),
              committed -> onCommitOutcome(round, committed));
    }
  }

  private void certifyRound(Round round, Certificate certificate) {
    double bound = certificate.errorBound();
    if (Double.isNaN(bound) || !Double.isFinite(certificate.resultScale())) {
      throw StaggerException.invalidInput(
          "reduceGlobal returned errorBound %s and resultScale %s, expected numbers"
              .formatted(bound, certificate.resultScale()));
    }
    round.certified = true;

    round.converged = job.getFixedRoundCount() > 0 || bound <= job.getTolerance();
    round.manifest.setResultScale(certificate.resultScale());
    round.manifest.getSummaryBuilder().putMetrics(Convergence.ERROR_BOUND, bound);
    estimatesSinceCertificate = 0;
    if (round.converged) {
      return;
    }
    if (round.expectedFinal) {
      retryRounds = Math.clamp(2L * retryRounds, MIN_RETRY_ROUNDS, MAX_RETRY_ROUNDS);
    }
    broadcaster.accept(
        Directive.newBuilder()
            .setKind(Directive.Kind.CONTINUE)
            .setSequence(round.manifest.getSequence())
            .setErrorBound(bound)
            .build());
  }

  @SuppressWarnings("ReferenceEquality")
  private void onCommitOutcome(Round round, boolean committed) {
    if (round != current) {
      return;
    }
    if (!round.converged) {
      current = null;
    } else if (!committed) {
      startRound(new Round(true));
    }
  }

  /** Ignores the outcome of a commit that is in flight. The commit itself is still valid. */
  void close() {
    current = null;
  }
}
