package io.stagger.testing.simulator;

import io.stagger.simulation.Simulator;
import io.stagger.testing.simulator.SimulatedCluster.WorkerSlot;
import java.time.Duration;
import java.util.List;
import java.util.random.RandomGenerator;

/**
 * Slows every worker, so that rounds outlast the thresholds of reassignment, and slows a changing
 * subset several times more.
 */
final class StragglerSchedule {
  private static final Duration UPDATE_INTERVAL = Duration.ofMillis(100);

  private final Simulator simulator;
  private final List<WorkerSlot> workers;
  private final FaultInjector faults;
  private final RandomGenerator random;
  private final int baseSlowdown;
  private final int meanUpdatesPerRotation;
  private List<WorkerSlot> stragglers;
  private boolean stopped;

  StragglerSchedule(Simulator simulator, SimulatedCluster cluster, FaultInjector faults) {
    this.simulator = simulator;
    this.faults = faults;
    workers = cluster.listWorkers();
    random = simulator.createRandom();
    baseSlowdown = random.nextInt(5, 50);
    meanUpdatesPerRotation = 4 << random.nextInt(8);
    stragglers = drawStragglers();
    updateSlowdowns(random.nextInt(3, 7));
  }

  void stop() {
    stopped = true;
    workers.forEach(worker -> worker.getProcess().setSlowdown(1));
  }

  /** Repeats, because a restarted process has no slowdown. */
  private void updateSlowdowns(int stragglerFactor) {
    if (stopped) {
      return;
    }
    if (random.nextInt(meanUpdatesPerRotation) == 0) {
      stragglers = drawStragglers();
    }
    for (WorkerSlot worker : workers) {
      int slowdown = baseSlowdown * (stragglers.contains(worker) ? stragglerFactor : 1);
      worker.getProcess().setSlowdown(slowdown);
    }
    // Replication, steals and most of a handover add no log entry that a fault could follow.
    if (random.nextInt(baseSlowdown) == 0) {
      faults.injectExtraFault();
    }
    simulator.schedule(UPDATE_INTERVAL, () -> updateSlowdowns(stragglerFactor));
  }

  private List<WorkerSlot> drawStragglers() {
    return random.ints(1 + workers.size() / 6, 0, workers.size()).mapToObj(workers::get).toList();
  }
}
