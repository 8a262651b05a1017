package io.stagger.worker.fixedpoint;

import static java.util.Objects.requireNonNull;

import io.stagger.worker.fixedpoint.exchange.InboundStreams;
import io.stagger.worker.fixedpoint.exchange.InboundStreams.Inputs;
import io.stagger.worker.fixedpoint.exchange.Publisher;
import io.stagger.worker.fixedpoint.kernel.ActivePartition;
import io.stagger.worker.fixedpoint.proto.Directive;
import io.stagger.worker.fixedpoint.proto.Report;
import io.stagger.worker.fixedpoint.proto.StreamVersion;
import io.stagger.worker.fixedpoint.view.Routes;
import io.stagger.worker.fixedpoint.view.View;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.SortedMap;
import org.jspecify.annotations.Nullable;

/**
 * Connects the roles of an active member in one view. A view change discards the session with its
 * streams and its unfinished global round, and keeps only the partitions' values.
 */
final class ViewSession implements RoundLoop.Listener {
  private final JobRuntime runtime;
  private final View view;
  private final InboundStreams inbound;
  private final Publisher publisher;
  private final Relay relay;
  private final ReductionTree tree;
  private final @Nullable GlobalRounds globalRounds;
  private final Runnable onCheckpoint;
  private List<ActivePartition> partitions = List.of();
  private @Nullable RoundLoop loop;
  private @Nullable FrozenRound unevaluatedRound;
  private double[] frozenAggregates = new double[0];

  /** {@code onCheckpoint} runs after each global round that does not end the job. */
  ViewSession(JobRuntime runtime, View view, Runnable onCheckpoint) {
    this.runtime = runtime;
    this.view = view;
    this.onCheckpoint = onCheckpoint;
    int member = runtime.getMember();
    int maxStaleness = runtime.tuning().maxStaleness();
    Routes routes =
        new Routes(view, member, runtime.tuning().grid(), runtime.graph().firstVertices());
    inbound = new InboundStreams(runtime.getJob(), routes.listSenders(), maxStaleness);
    publisher = createPublisher(routes.getOutboundRanges(), runtime.tuning().grid());
    relay =
        new Relay(
            runtime,
            new InboundStreams(runtime.getJob(), routes.listRelaySenders(), maxStaleness),
            createPublisher(routes.getRelayRanges(), false));
    tree = new ReductionTree(runtime.messenger(), view, member, this::onGlobalReport);
    globalRounds =
        member == view.getRoot() ? new GlobalRounds(runtime, view, this::onDirective) : null;
  }

  private Publisher createPublisher(SortedMap<Integer, int[]> rangeBounds, boolean toRelay) {
    // Quantization errors of the first version would undo earlier progress or a warm start.
    boolean exactStart =
        runtime.convergence().getRoundCount() > 0
            || runtime.context().getAssignment().getVertexValues().getEntriesCount() > 0;
    return new Publisher(
        runtime.kernel(),
        rangeBounds,
        exactStart,
        (receiver, version, payload) ->
            runtime
                .messenger()
                .send(
                    receiver,
                    view.createEnvelope().setVersion(version.setToRelay(toRelay)),
                    payload));
  }

  void startRounds(List<ActivePartition> ownedPartitions) {
    partitions = ownedPartitions;
    boolean eager = runtime.tuning().eagerSweeps() && view.getCapacity(runtime.getMember()) == 1;
    loop = new RoundLoop(runtime, partitions, inbound, publisher, eager, this);
    loop.start();
  }

  /** Returns the number of rounds that this member has started in the view. */
  int getRound() {
    return loop == null ? 0 : loop.getRound();
  }

  void onVersion(int sender, StreamVersion version, ByteBuffer payload) {
    if (version.getToRelay()) {
      relay.onVersion(sender, version, payload);
      return;
    }
    inbound.addMessage(sender, version, payload);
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
      unevaluatedRound =
          new FrozenRound(runtime, view, partitions, directive.getSequence(), tree::addReport);
      unevaluatedRound.freezePartitions(publisher);
      evaluateIfReady();
    }
    requireNonNull(loop).setStopped(directive.getKind() == Directive.Kind.FREEZE_AND_STOP);
  }

  private void evaluateIfReady() {
    if (unevaluatedRound != null && inbound.hasAllFrozen()) {
      Inputs inputs = inbound.takeFrozen();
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
