package io.stagger.worker.fixedpoint;

import static java.util.Objects.requireNonNull;

import io.stagger.worker.fixedpoint.exchange.InboundStreams;
import io.stagger.worker.fixedpoint.exchange.InboundStreams.FrozenInputs;
import io.stagger.worker.fixedpoint.kernel.ActivePartition;
import io.stagger.worker.fixedpoint.proto.Directive;
import io.stagger.worker.fixedpoint.proto.Report;
import io.stagger.worker.fixedpoint.view.View;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Connects the roles of an active member in one view. A view change discards the session with its
 * unfinished global round, and keeps the partitions and the streams.
 */
final class ViewSession implements RoundLoop.Listener {
  private final JobRuntime runtime;
  private final View view;
  private final InboundStreams inbound;

  private final Relay relay;
  private final ReductionTree tree;
  private final @Nullable GlobalRounds globalRounds;
  private final Runnable onCheckpoint;
  private final long startNanos;
  private long changeNanos;
  private List<ActivePartition> partitions = List.of();
  private @Nullable RoundLoop loop;
  private @Nullable FrozenRound unevaluatedRound;
  private int lastRound;
  private @Nullable Runnable onLastRound;
  private double[] frozenAggregates = new double[0];

  /** {@code onCheckpoint} runs after each global round that does not end the job. */
  ViewSession(JobRuntime runtime, View view, Runnable onCheckpoint) {
    this.runtime = runtime;
    this.view = view;
    this.onCheckpoint = onCheckpoint;
    startNanos = runtime.context().getEventLoop().nanoTime();
    int member = runtime.getMember();
    inbound = runtime.partitionHop().inbound();
    relay = new Relay(runtime, this::endIfReady);
    tree = new ReductionTree(runtime.messenger(), view, member, this::onGlobalReport);
    globalRounds =
        member == view.getRoot() ? new GlobalRounds(runtime, view, this::onDirective) : null;
  }

  void startRounds(List<ActivePartition> ownedPartitions) {
    partitions = ownedPartitions;
    boolean eager = runtime.tuning().eagerSweeps() && view.getCapacity(runtime.getMember()) == 1;
    loop = new RoundLoop(runtime, partitions, eager, this);
    loop.start(SourceGroups.groupOutputs(view, partitions));
  }

  /** Returns the number of rounds that this member has started in the view. */
  int getRound() {
    return loop == null ? 0 : loop.getRound();
  }

  /** Returns the time until the first round if the view interrupted a round for speed, or 0. */
  long getChangeNanos() {
    return changeNanos;
  }

  /**
   * Calls {@code action} once this member has the inputs of {@code round} and has relayed those of
   * others. The next view can then complete that round.
   */
  void endAtRound(int round, Runnable action) {
    lastRound = round;
    onLastRound = action;
    endIfReady();
  }

  private void endIfReady() {
    if (onLastRound != null && getRound() >= lastRound && relay.hasForwarded(lastRound - 1)) {
      runtime.context().getEventLoop().execute(onLastRound);
      onLastRound = null;
    }
  }

  /** Follows the arrival of a stream's message. */
  void onVersion(boolean toRelay) {
    if (toRelay) {
      relay.forwardIfReady();
      return;
    }
    evaluateIfReady();
    if (loop != null) {
      loop.startNextBatch();
    }
  }

  /** The root sends none before it has an estimate, which needs a round of every member. */
  void onDirective(Directive directive) {
    tree.forwardDirective(directive);
    if (directive.getKind() == Directive.Kind.CONTINUE) {
      runtime.convergence().recordErrorBound(directive.getErrorBound());
      onCheckpoint.run();
    } else {
      runtime.convergence().recordFreeze(runtime.context().getEventLoop().nanoTime());
      requireNonNull(loop).runBetweenRounds(() -> freezePartitions(directive.getSequence()));
    }
    requireNonNull(loop).setStopped(directive.getKind() == Directive.Kind.FREEZE_AND_STOP);
  }

  private void freezePartitions(long sequence) {
    unevaluatedRound = new FrozenRound(runtime, view, partitions, sequence, tree::addReport);
    unevaluatedRound.freezePartitions(runtime.partitionHop().publisher());
    evaluateIfReady();
  }

  private void evaluateIfReady() {
    if (unevaluatedRound != null && inbound.hasAllFrozen()) {
      FrozenInputs inputs = inbound.takeFrozen();
      frozenAggregates = inputs.totals().aggregates();
      unevaluatedRound.computeResidual(inputs);
      unevaluatedRound = null;
    }
  }

  void onReport(Report report) {
    tree.addReport(report);
  }

  private void onGlobalReport(Report report) {
    requireNonNull(globalRounds).onReport(report, frozenAggregates);
  }

  @Override
  public void onRoundStart() {
    if (getRound() == 1 && view.getPolicy().getLastRound() > 0) {
      changeNanos = runtime.context().getEventLoop().nanoTime() - startNanos;
    }
    endIfReady();
  }

  @Override
  public void onEstimate() {
    if (globalRounds != null) {
      globalRounds.onEstimate();
    }
  }

  @Override
  public void onRoundLimit() {
    if (globalRounds != null) {
      globalRounds.onRoundLimit();
    }
  }

  /** Returns whether this member is the root, and has a global round in progress. */
  boolean isGlobalRoundOpen() {
    return globalRounds != null && globalRounds.isOpen();
  }

  void close() {
    relay.close();
    if (loop != null) {
      loop.close();
    }
    if (globalRounds != null) {
      globalRounds.close();
    }
  }
}
