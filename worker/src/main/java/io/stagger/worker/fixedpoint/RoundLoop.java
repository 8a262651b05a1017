package io.stagger.worker.fixedpoint;

import io.stagger.api.ErrorCode;
import io.stagger.api.StaggerException;
import io.stagger.api.fixedpoint.FixedPointJob;
import io.stagger.api.fixedpoint.RoundTotals;
import io.stagger.worker.fixedpoint.exchange.InboundStreams;
import io.stagger.worker.fixedpoint.exchange.InboundStreams.Inputs;
import io.stagger.worker.fixedpoint.exchange.Phase;
import io.stagger.worker.fixedpoint.exchange.Publisher;
import io.stagger.worker.fixedpoint.exchange.RoundGate;
import io.stagger.worker.fixedpoint.exchange.Totals;
import io.stagger.worker.fixedpoint.kernel.ActivePartition;
import io.stagger.worker.fixedpoint.kernel.Contributions;
import io.stagger.worker.fixedpoint.kernel.RoundSettings;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongToDoubleFunction;
import org.jspecify.annotations.Nullable;

/**
 * One member's rounds in one view. A round reads the newest versions of the inbound streams, sweeps
 * every partition and publishes the next version. It starts when its own inputs are ready. With
 * eager sweeps, the member meanwhile sweeps on the inputs that it has.
 */
final class RoundLoop {
  /** Learns of the events that can start a global round or end the view. */
  interface Listener {
    void onRoundStart();

    /** {@link Convergence} has a new estimate. */
    void onEstimate();

    /** Every member has finished the job's fixed number of rounds. */
    void onRoundLimit();
  }

  /** A round that sweeps every row reads its inputs this many times. */
  private static final int MAX_BATCHES_PER_ROUND = 4;

  /** Fewer partitions would leave threads idle at the end of each batch. */
  private static final int MIN_BATCH_PARTITIONS_PER_THREAD = 3;

  private final JobRuntime runtime;
  private final FixedPointJob job;
  private final List<ActivePartition> partitions;
  private final List<Contributions> outputs;
  private final InboundStreams inbound;
  private final Publisher publisher;
  private final boolean eager;
  private final RoundGate gate;
  private final Listener listener;
  private final long priorRoundCount;

  /** The round in progress or last published, counted from the start of the view. */
  private int round;

  private boolean busy;
  private @Nullable Runnable pendingAction;
  private long roundStartNanos;
  private long roundWork;
  private long maxRoundWork;
  private boolean stopped;
  private double[] sweepAggregates = new double[0];
  private List<ActivePartition> eagerPartitions = List.of();

  RoundLoop(
      JobRuntime runtime, List<ActivePartition> partitions, boolean eager, Listener listener) {
    this.eager = eager;
    this.runtime = runtime;
    this.partitions = partitions;
    inbound = runtime.partitionHop().inbound();
    publisher = runtime.partitionHop().publisher();
    this.listener = listener;
    job = runtime.getJob();
    gate = runtime.createGate(inbound, this::startNextBatch);
    outputs = partitions.stream().map(ActivePartition::getOutputs).toList();
    priorRoundCount = runtime.convergence().getRoundCount();
  }

  /** Publishes the layout and version 0 of every stream. */
  void start(List<List<Contributions>> sourceGroups) {
    busy = true;
    // The first change is the whole value, and a step to match would undo a warm start.
    boolean coldStart =
        priorRoundCount == 0
            && runtime.context().getAssignment().getVertexValues().getEntriesCount() == 0;
    double nextStep = runtime.quantization().predictNextStep();
    LongToDoubleFunction step = coldStart ? this::chooseStep : _ -> nextStep;
    runtime
        .batches()
        .submit(
            "publish",
            List.of(
                Phase.of(
                    partitions,
                    partition ->
                        partition.initializeOutputs() + runtime.sweeps().runRound(partition)),
                publisher.prepareLayout(() -> sourceGroups),
                publisher.prepareVersion(0, step)),
            () -> {
              runtime
                  .quantization()
                  .recordPublishedStep(step.applyAsDouble(publisher.countTargets()));
              double[] aggregates = Totals.ofPartitions(job, partitions).aggregates();
              publisher.sendMessages(
                  new Totals(
                      Double.POSITIVE_INFINITY,
                      aggregates,
                      runtime.convergence().getConstantAggregates()));
              onBatchComplete();
            });
  }

  void close() {
    gate.cancelTimer();
  }

  int getRound() {
    return round;
  }

  void setStopped(boolean stopped) {
    this.stopped = stopped;
    startNextBatch();
  }

  /** Runs {@code action} now, or else when the current round has been published. */
  void runBetweenRounds(Runnable action) {
    if (busy) {
      pendingAction = action;
    } else {
      action.run();
    }
  }

  private void onBatchComplete() {
    busy = false;
    if (pendingAction != null) {
      pendingAction.run();
      pendingAction = null;
    }
    startNextBatch();
  }

  void startNextBatch() {
    if (busy || stopped) {
      return;
    }
    int readyRound = gate.tryOpen(round);
    if (readyRound < 0) {
      sweepEagerly();
    } else if (job.getFixedRoundCount() > 0 && round == job.getFixedRoundCount()) {
      stopped = true;
      listener.onRoundLimit();
    } else {
      // A member that has fallen behind skips to the round of the others.
      round = readyRound + 1;
      Inputs inputs = inbound.takeVersions(readyRound);
      boolean estimated = estimateError(inputs.getTotals());
      startRound(inputs);
      listener.onRoundStart();
      if (estimated) {
        listener.onEstimate();
      }
    }
  }

  private void startRound(Inputs inputs) {
    updateSweepAggregates(inputs.getTotals());
    busy = true;
    runtime.convergence().advanceCounts(priorRoundCount + round, 0);
    roundStartNanos = runtime.context().getEventLoop().nanoTime();
    int batchCount = (int) Math.ceilDiv(MAX_BATCHES_PER_ROUND * (roundWork + 1), maxRoundWork + 1);
    int minBatchSize = MIN_BATCH_PARTITIONS_PER_THREAD * runtime.context().getThreadCount();
    int maxBatchCount = runtime.tuning().maxStaleness() == 0 ? 1 : partitions.size() / minBatchSize;
    roundWork = 0;
    submitBatch(
        inputs,
        partitions,
        Math.clamp(maxBatchCount, 1, batchCount),
        new RoundSettings(
            sweepAggregates,
            runtime.convergence().getMeanResidual(),
            runtime.convergence().getTargetResidual()));
  }

  /**
   * Runs the first of {@code batchCount} batches of the {@code remaining} partitions. Between
   * batches, the member reads the versions that have arrived, and its relay can run.
   */
  private void submitBatch(
      Inputs inputs, List<ActivePartition> remaining, int batchCount, RoundSettings settings) {
    List<ActivePartition> batch = remaining.subList(0, remaining.size() / batchCount);
    submitDecoding(inputs, remaining, settings);
    List<Phase> phases = new ArrayList<>();
    if (job.getFixedRoundCount() > 0) {
      phases.add(
          Phase.of(batch, partition -> partition.runSynchronousRound(settings.aggregates())));
      phases.add(Phase.of(batch, ActivePartition::refreshOutputs));
    } else {
      phases.add(
          Phase.of(batch, runtime.sweeps()::runRound)
              .withMeasured(runtime.tuning().reassignment()));
    }
    if (batchCount == 1) {
      phases.add(publisher.prepareVersion(round, this::chooseStep));
    }
    runtime
        .batches()
        .submitCounted(
            "round",
            phases,
            work -> {
              roundWork += work;
              if (batchCount == 1) {
                finishRound();
              } else {
                submitBatch(
                    inbound.takeVersions(round - 1),
                    remaining.subList(batch.size(), remaining.size()),
                    batchCount - 1,
                    settings);
              }
            });
  }

  /** A view change does not cancel this batch, so that it can always complete the round. */
  private void submitDecoding(
      Inputs inputs, List<ActivePartition> remaining, RoundSettings settings) {
    List<Phase> phases = new ArrayList<>(List.of(inputs.createDecoding()));
    if (round == 1) {
      phases.add(
          Phase.ofWithoutWork(remaining, partition -> partition.setInputs(listSources(inputs))));
    }
    runtime
        .batches()
        .submitUncancellable(
            "round", phases, () -> runtime.sweeps().startRound(remaining, settings));
  }

  private void finishRound() {
    runtime
        .convergence()
        .recordRoundNanos(runtime.context().getEventLoop().nanoTime() - roundStartNanos);
    maxRoundWork = Math.max(maxRoundWork, roundWork);
    publisher.sendMessages(Totals.ofPartitions(job, partitions));
    runtime.quantization().recordPublishedStep(chooseStep(publisher.countTargets()));
    if (eager) {
      eagerPartitions = partitions.stream().filter(ActivePartition::needsEagerSweep).toList();
    }
    onBatchComplete();
    runtime.context().reportProgress(runtime.convergence().toProgress());
  }

  private double chooseStep(long valueCount) {
    return runtime.quantization().chooseStep(partitions, priorRoundCount + round, valueCount);
  }

  private void updateSweepAggregates(Totals totals) {
    if (job.getFixedRoundCount() > 0 || !job.acceptsConstantAggregates()) {
      sweepAggregates = totals.aggregates();
    } else if (round == 1) {
      // All members of a view get the same totals of round 0, so they solve the same problem.
      double[] earlier = totals.constantAggregates();
      sweepAggregates = earlier.length > 0 ? earlier : totals.aggregates();
      runtime.convergence().setConstantAggregates(sweepAggregates);
    }
  }

  /** Includes the outputs of this member, so that its partitions are swept as one. */
  private List<Contributions> listSources(Inputs inputs) {
    List<Contributions> sources = new ArrayList<>(outputs);
    sources.addAll(inputs.listVectors());
    return sources;
  }

  /** Sweeps one partition on each thread, so that the next round starts soon after its inputs. */
  private void sweepEagerly() {
    int count = Math.min(eagerPartitions.size(), runtime.context().getThreadCount());
    if (count > 0) {
      double[] aggregates = sweepAggregates;
      Phase sweep =
          Phase.of(
              eagerPartitions.subList(0, count), partition -> partition.sweepEagerly(aggregates));
      eagerPartitions = eagerPartitions.subList(count, eagerPartitions.size());
      busy = true;
      runtime.batches().submit("eager sweep", List.of(sweep), this::onBatchComplete);
    }
  }

  /** Returns false until every member has published a round. */
  private boolean estimateError(Totals totals) {
    if (Double.isNaN(totals.residual())) {
      throw new StaggerException(
          ErrorCode.JOB_FAILED,
          "the job diverged: its residual is NaN in round " + (priorRoundCount + round));
    }
    if (Double.isInfinite(totals.residual())) {
      return false;
    }
    double estimate =
        job.reduceGlobal(new RoundTotals(totals.residual(), totals.aggregates(), 0)).errorBound();
    runtime
        .convergence()
        .recordEstimate(
            estimate, totals.residual() / (double) Math.max(1, runtime.graph().edgeCount()));
    return true;
  }
}
