package io.stagger.worker.fixedpoint;

import io.stagger.api.ErrorCode;
import io.stagger.api.StaggerException;
import io.stagger.api.fixedpoint.FixedPointJob;
import io.stagger.api.fixedpoint.RoundTotals;
import io.stagger.worker.fixedpoint.exchange.InboundStreams;
import io.stagger.worker.fixedpoint.exchange.InboundStreams.Inputs;
import io.stagger.worker.fixedpoint.exchange.Phase;
import io.stagger.worker.fixedpoint.exchange.Publisher;
import io.stagger.worker.fixedpoint.exchange.Publisher.Publication;
import io.stagger.worker.fixedpoint.exchange.RoundGate;
import io.stagger.worker.fixedpoint.exchange.Totals;
import io.stagger.worker.fixedpoint.kernel.ActivePartition;
import io.stagger.worker.fixedpoint.kernel.Contributions;
import java.util.ArrayList;
import java.util.List;

/**
 * One member's rounds in one view. A round reads the newest versions of the inbound streams, sweeps
 * every partition and publishes the next version. It starts when its own inputs are ready, and
 * until then the member sweeps eagerly on the inputs that it has.
 */
final class RoundLoop {
  /** Learns of the events that can start a global round. */
  interface Listener {
    /** {@link Convergence} has a new estimate. */
    void onEstimate();

    /** Every member has finished the job's fixed number of rounds. */
    void onRoundLimit();
  }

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
  private boolean stopped;
  private double[] sweepAggregates = new double[0];
  private List<ActivePartition> eagerPartitions = List.of();

  RoundLoop(
      JobRuntime runtime,
      List<ActivePartition> partitions,
      InboundStreams inbound,
      Publisher publisher,
      boolean eager,
      Listener listener) {
    this.eager = eager;
    this.runtime = runtime;
    this.partitions = partitions;
    this.inbound = inbound;
    this.publisher = publisher;
    this.listener = listener;
    job = runtime.getJob();
    gate = runtime.createGate(inbound, this::startNextBatch);
    outputs = partitions.stream().map(ActivePartition::getOutputs).toList();
    priorRoundCount = runtime.convergence().getRoundCount();
  }

  /** Publishes version 0 of every stream in full. */
  void start() {
    busy = true;
    Publication publication = publisher.prepareVersion(outputs, 0, Double.POSITIVE_INFINITY);
    runtime
        .batches()
        .submit(
            "publish",
            List.of(
                Phase.of(partitions, ActivePartition::refreshOutputs),
                publication.createEncodingPhase()),
            () -> {
              double[] aggregates = Totals.ofPartitions(job, partitions).aggregates();
              publication.send(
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

  private void onBatchComplete() {
    busy = false;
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
      boolean estimated = estimateError(inputs.totals());
      runRound(inputs);
      if (estimated) {
        listener.onEstimate();
      }
    }
  }

  private void runRound(Inputs inputs) {
    updateSweepAggregates(inputs.totals());
    double[] aggregates = sweepAggregates;
    double meanResidual = runtime.convergence().getMeanResidual();
    Publication publication = publisher.prepareVersion(outputs, round, meanResidual);
    List<Phase> phases = new ArrayList<>(List.of(inputs.decoding()));
    if (job.getFixedRoundCount() > 0) {
      phases.add(
          Phase.of(
              partitions,
              partition -> partition.runSynchronousRound(listSources(inputs), aggregates)));
      phases.add(Phase.of(partitions, ActivePartition::refreshOutputs));
    } else {
      phases.add(
          Phase.of(
              partitions,
              partition -> partition.runRound(listSources(inputs), aggregates, meanResidual)));
    }
    phases.add(publication.createEncodingPhase());
    busy = true;
    runtime.convergence().advanceCounts(priorRoundCount + round, 0);
    runtime
        .batches()
        .submitMeasured(
            "round",
            phases,
            () -> {
              publication.send(Totals.ofPartitions(job, partitions));
              if (eager) {
                eagerPartitions =
                    partitions.stream().filter(ActivePartition::needsEagerSweep).toList();
              }
              onBatchComplete();
              runtime.context().reportProgress(runtime.convergence().toProgress());
            });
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
    sources.addAll(inputs.vectors());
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
