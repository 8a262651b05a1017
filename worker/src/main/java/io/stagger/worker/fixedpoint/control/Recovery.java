package io.stagger.worker.fixedpoint.control;

import io.stagger.worker.fixedpoint.proto.Move;
import io.stagger.worker.fixedpoint.proto.Plan;
import io.stagger.worker.runtime.FailureDetector;
import io.stagger.worker.runtime.OwnershipTable;
import io.stagger.worker.runtime.Topology;
import java.util.Arrays;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Restarts the step without workers that are lost or silent. */
public final class Recovery implements FailureDetector.Listener {
  /** A takeover loses the values since the last snapshot, so a pause this short is awaited. */
  private static final int SUSPICION_TICKS = 6;

  /** The delay then exceeds the leader's failure timeout. */
  private static final int MAX_DOUBLING_COUNT = 8;

  /** This many steps without a restart undo one doubling. */
  private static final int STEPS_PER_DOUBLING = 4;

  private static final Logger LOG = LoggerFactory.getLogger(Recovery.class);

  private final Topology topology;
  private final FailureDetector detector;
  private final OwnershipTable ownership;
  private final ControlTree tree;
  private final IntFunction<int[]> holdersOfPartition;
  private final boolean allowsTakeover;
  private int outdatedTicks;
  private int suspicionTicks;
  private long observedStepId;
  private int backoffSteps;

  public Recovery(
      Topology topology,
      FailureDetector detector,
      OwnershipTable ownership,
      ControlTree tree,
      IntFunction<int[]> holdersOfPartition,
      boolean allowsTakeover) {
    this.topology = topology;
    this.detector = detector;
    this.ownership = ownership;
    this.tree = tree;
    this.holdersOfPartition = holdersOfPartition;
    this.allowsTakeover = allowsTakeover;
  }

  /** The root restarts at once. The others do so only if its restart does not arrive. */
  public void onWorkersLost() {
    if (tree.createRoles(getPlan()).getRoot() == topology.getLocalWorker()) {
      tree.issueRestart(getPlan());
    }
  }

  private Plan getPlan() {
    return tree.getStep().directive().getPlan();
  }

  @Override
  public void onTick() {
    outdatedTicks = tree.isOutdated() ? outdatedTicks + 1 : 0;
    if (outdatedTicks > detector.getTimeoutTicks()) {
      tree.issueRestart(getPlan());
    }
    if (!allowsTakeover || tree.isOutdated()) {
      return;
    }
    updateBackoff(tree.getStep());
    Roles roles = tree.getStep().roles();
    int worker = topology.getLocalWorker();
    int[] neighbors =
        IntStream.concat(
                IntStream.of(roles.getParent(worker)), IntStream.of(roles.listChildren(worker)))
            .filter(roles::isNeeded)
            .toArray();
    IntStream.of(neighbors).forEach(detector::probeIfSilent);
    int[] suspects = IntStream.of(neighbors).filter(detector::isSuspected).toArray();
    suspicionTicks = suspects.length > 0 ? suspicionTicks + 1 : 0;
    // The children of a silent worker wait for different times, so that few of them restart.
    int delayTicks = SUSPICION_TICKS << (backoffSteps / STEPS_PER_DOUBLING);
    if (suspicionTicks > delayTicks + topology.getColumn(worker)) {
      suspicionTicks = 0;
      Plan plan = planTakeover(roles, suspects);
      if (!plan.equals(getPlan())) {
        LOG.info("restarting the step without the silent workers {}", Arrays.toString(suspects));
        tree.issueRestart(plan);
      }
    }
  }

  /**
   * Doubles the delay with each restart. A restart loads every worker, so in a large or overloaded
   * cluster it would otherwise cause the next suspicion, and no step would end.
   */
  private void updateBackoff(Step step) {
    if (step.getId() != observedStepId) {
      observedStepId = step.getId();
      boolean isTakeover = step.isRestart() && getPlan().getLaggingWorkersCount() > 0;
      backoffSteps =
          Math.clamp(
              backoffSteps + (isTakeover ? STEPS_PER_DOUBLING : -1L),
              0,
              STEPS_PER_DOUBLING * MAX_DOUBLING_COUNT);
    }
  }

  /** A partition without another responsive holder stays, and the job waits for its owner. */
  private Plan planTakeover(Roles roles, int[] suspects) {
    Plan.Builder plan = getPlan().toBuilder();
    Set<Integer> laggingWorkers = new TreeSet<>(plan.getLaggingWorkersList());
    // This worker is responsive, so the plan always has a usable root.
    laggingWorkers.remove(topology.getLocalWorker());
    for (int suspect : suspects) {
      laggingWorkers.add(suspect);
      for (int partition : roles.listPartitions(suspect)) {
        IntStream.of(holdersOfPartition.apply(partition))
            .filter(detector::isResponsive)
            .findFirst()
            .ifPresent(holder ->
                plan.putMoves(
                    partition,
                    Move.newBuilder()
                        .setOwner(holder)
                        .setEpoch(ownership.assignUnit(partition, holder))
                        .build()));
      }
    }
    return plan.clearLaggingWorkers().addAllLaggingWorkers(laggingWorkers).build();
  }

  @Override
  public void onSuspicionChanged(int worker) {}
}
