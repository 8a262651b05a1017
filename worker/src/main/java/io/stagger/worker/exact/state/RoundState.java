package io.stagger.worker.exact.state;

import io.stagger.api.exact.ModelStatus;
import io.stagger.api.exact.ModelStatus.Phase;
import io.stagger.api.exact.ParallelLoop;
import io.stagger.api.exact.ShardedRoundJob;
import io.stagger.transport.JobMetrics;
import io.stagger.transport.proto.JobSummary;
import io.stagger.worker.exact.proto.RoleHints;
import io.stagger.worker.exact.proto.Update;
import org.jspecify.annotations.Nullable;

/**
 * The input of one round, which every worker derives on its own. Immutable.
 *
 * @param round counts all reduces of the job, initialization included
 * @param previousModel the model of the sums whose change this round reduces, or null if the round
 *     reduces absolute sums
 * @param isRepeated whether the round began with changes, and started again with absolute sums
 */
public record RoundState<M>(
    ShardedRoundJob<M> job,
    int round,
    M model,
    @Nullable M previousModel,
    RoleHints roleHints,
    boolean isRepeated) {
  /** Returns the state with which an attempt starts. */
  public static <M> RoundState<M> createFirst(ShardedRoundJob<M> job, int round, M model) {
    if (job.getStatus(model).phase() == Phase.FINISHED) {
      throw createPhaseError("FINISHED for the initial model");
    }
    return new RoundState<>(job, round, model, null, RoleHints.getDefaultInstance(), false);
  }

  /** Returns the state of the next round, given the complete {@code updates} of this one. */
  RoundState<M> createNext(ShardUpdates updates, ParallelLoop loop) {
    M nextModel = job.assembleModel(model, updates.listRootUpdates(), loop);
    checkNextPhase(job.getStatus(nextModel).phase());
    Update header = updates.getFirstHeader();
    // Without caches, a change would need the previous sums of every slice.
    M summedModel = getPhase() == Phase.INITIALIZATION || !header.getHasCache() ? null : model;
    return new RoundState<>(job, round + 1, nextModel, summedModel, header.getRoleHints(), false);
  }

  /** Returns the same round with absolute sums. */
  public RoundState<M> createRepetition() {
    return new RoundState<>(job, round, model, null, roleHints, true);
  }

  public boolean hasSingleShard() {
    return getPhase() == Phase.INITIALIZATION && job.hasSingleShard(model);
  }

  public boolean isAbsolute() {
    return previousModel == null;
  }

  public ModelStatus getStatus() {
    return job.getStatus(model);
  }

  public Phase getPhase() {
    return getStatus().phase();
  }

  public JobSummary createSummary() {
    ModelStatus status = getStatus();
    JobSummary.Builder summary =
        JobSummary.newBuilder().setRounds(status.completedRounds()).setGlobalRounds(round);
    status
        .metrics()
        .forEach((name, value) ->
            summary.putMetrics(
                JobMetrics.INPUT_COUNTS.contains(name) ? JobMetrics.ALGORITHM_PREFIX + name : name,
                value));
    return summary.build();
  }

  /**
   * Any other order would never commit, or would combine the sums or results of different rounds.
   */
  private void checkNextPhase(Phase next) {
    boolean isLegal =
        switch (getPhase()) {
          case INITIALIZATION -> next != Phase.FINISHED;
          case ITERATION -> next == Phase.ITERATION || next == Phase.LAST_ROUND;
          case LAST_ROUND, FINISHED -> next == Phase.FINISHED;
        };
    if (!isLegal) {
      throw createPhaseError("%s after %s in round %d".formatted(next, getPhase(), round));
    }
  }

  private static IllegalStateException createPhaseError(String actualPhase) {
    return new IllegalStateException(
        "getStatus returned the phase "
            + actualPhase
            + ", but a job must have INITIALIZATION rounds, then ITERATION rounds, then exactly one LAST_ROUND before FINISHED");
  }
}
