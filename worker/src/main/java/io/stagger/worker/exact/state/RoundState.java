package io.stagger.worker.exact.state;

import io.stagger.api.exact.ExactRoundJob;
import io.stagger.api.exact.ModelStatus;
import io.stagger.api.exact.ModelStatus.Phase;
import io.stagger.api.exact.RowTable;
import io.stagger.transport.proto.JobSummary;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The input of one round, which every member derives on its own. Immutable.
 *
 * @param round counts all reduces of the job, initialization included
 * @param previousModel the model of the sums whose change this round reduces, or null if the round
 *     reduces absolute sums
 * @param previousSums the global sums of {@code previousModel}, or an empty table
 * @param avoidedMembers the members that should have no role in this round
 */
public record RoundState<M>(
    ExactRoundJob<M> job,
    int round,
    M model,
    @Nullable M previousModel,
    RowTable previousSums,
    List<Integer> avoidedMembers) {
  /** Returns the state with which an attempt starts. */
  public static <M> RoundState<M> createFirst(ExactRoundJob<M> job, int round, M model) {
    if (job.getStatus(model).phase() == Phase.FINISHED) {
      throw createPhaseError("FINISHED for the initial model");
    }
    return new RoundState<>(job, round, model, null, new RowTable(), List.of());
  }

  /** Returns the state of the next round. Too slow for the event loop. */
  public RoundState<M> applyTotal(TotalSums total) {
    RowTable sums = RowCodec.decodeSum(total.shards());
    sums.addAll(previousSums, 1);
    // Whether a row of zeros is present would otherwise depend on snapshots and restarts.
    sums.removeZeroRows();
    M nextModel = job.reduceGlobal(model, sums);
    checkNextPhase(job.getStatus(nextModel).phase());
    return getPhase() == Phase.INITIALIZATION
        ? new RoundState<>(job, round + 1, nextModel, null, new RowTable(), total.avoidedMembers())
        : new RoundState<>(job, round + 1, nextModel, model, sums, total.avoidedMembers());
  }

  public ModelStatus getStatus() {
    return job.getStatus(model);
  }

  public Phase getPhase() {
    return getStatus().phase();
  }

  public JobSummary createSummary() {
    ModelStatus status = getStatus();
    return JobSummary.newBuilder()
        .setRounds(status.completedRounds())
        .setGlobalRounds(round)
        .putAllMetrics(status.metrics())
        .build();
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
