package io.stagger.testing.simulator;

import io.stagger.simulation.SimulatedNetwork;
import io.stagger.simulation.SimulatedProcess;
import io.stagger.simulation.Simulator;
import io.stagger.testing.disk.SimulatedDisk;
import io.stagger.testing.simulator.SimulatedCluster.NodeSlot;
import io.stagger.testing.simulator.SimulatedCluster.WorkerSlot;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Injects random faults and undoes each after a random time. Only one failure domain ever loses
 * synced data, so every promise must hold.
 */
final class FaultInjector {
  private static final Logger LOG = LoggerFactory.getLogger(FaultInjector.class);

  private enum Fault {
    CRASH,
    POWER_LOSS,
    CLUSTER_POWER_LOSS,
    PAUSE,
    SLOWDOWN,
    ONE_WAY_CUT,
    ISOLATION,
    LOSSY_NETWORK,
    EMPTY_DISK,
    OLD_DISK,
    CORRUPT_FILE,
    FULL_DISK
  }

  private final Simulator simulator;
  private final SimulatedCluster cluster;
  private final SimulatedNetwork network;
  private final RandomGenerator random;
  private final List<WorkerSlot> damageableWorkers;
  private final List<Runnable> pendingEndings = new ArrayList<>();
  private int remainingCount;
  private int remainingExtraCount;
  private int pendingCount;
  private int injectedCount;

  FaultInjector(Simulator simulator, SimulatedCluster cluster) {
    this.simulator = simulator;
    this.cluster = cluster;
    network = cluster.getNetwork();
    random = simulator.createRandom();
    String damageableHost = chooseOne(cluster.listWorkers()).getHost();
    damageableWorkers =
        cluster.listWorkers().stream()
            .filter(worker -> worker.getHost().equals(damageableHost))
            .toList();
    remainingCount = random.nextInt(9);
    network.setDelay(Duration.ofNanos(20_000), Duration.ofNanos(100_000L << random.nextInt(7)));
    network.setDuplicationProbability(random.nextBoolean() ? 0 : 0.02);
  }

  /** Jobs are short and outages long, so faults follow log entries in order to hit running work. */
  void onLogEntry() {
    if (remainingCount > 0 && random.nextInt(3) == 0) {
      remainingCount--;
      scheduleFault();
    }
  }

  /** Sets how many of the next calls of {@link #injectExtraFault} have an effect. */
  void allowExtraFaults(int count) {
    remainingExtraCount = count;
  }

  void injectExtraFault() {
    if (remainingExtraCount > 0) {
      remainingExtraCount--;
      scheduleFault();
    }
  }

  /** Ends some faults just after a worker is declared down, so that it acts on its old epoch. */
  void onWorkerDeclaredDown() {
    for (Runnable ending : List.copyOf(pendingEndings)) {
      if (random.nextBoolean()) {
        simulator.schedule(drawDuration(0.1, 20), () -> endFault(ending));
      }
    }
  }

  /** Stops injecting, and returns once every fault has been undone. */
  void stop() {
    remainingCount = 0;
    simulator.runUntil(() -> pendingCount == 0, Duration.ofMinutes(1));
  }

  int getInjectedCount() {
    return injectedCount;
  }

  private void scheduleFault() {
    pendingCount++;
    simulator.schedule(drawDuration(0.3, 300), this::injectFault);
  }

  private void injectFault() {
    Fault fault = chooseOne(List.of(Fault.values()));
    Duration duration = random.nextBoolean() ? drawDuration(5, 2_000) : drawDuration(2_000, 20_000);
    NodeSlot node =
        switch (fault) {
          case EMPTY_DISK, OLD_DISK, CORRUPT_FILE -> chooseOne(damageableWorkers);
          case FULL_DISK, SLOWDOWN -> chooseOne(cluster.listWorkers());
          default -> random.nextInt(6) == 0 ? cluster.findLeader() : chooseOne(cluster.listNodes());
        };
    LOG.info(
        "at {} ms: {} on {} for {} ms",
        simulator.nanoTime() / 1_000_000,
        fault,
        node,
        duration.toMillis());
    injectedCount++;
    Runnable undo = applyFault(fault, node);
    Runnable ending =
        () -> {
          undo.run();
          if (--pendingCount == 0) {
            // A worker that restarted on a full disk may have exited.
            cluster.listNodes().forEach(NodeSlot::startIfStopped);
          }
        };
    pendingEndings.add(ending);
    simulator.schedule(duration, () -> endFault(ending));
  }

  private void endFault(Runnable ending) {
    if (pendingEndings.remove(ending)) {
      ending.run();
    }
  }

  /** Returns the action that ends the fault. */
  private Runnable applyFault(Fault fault, NodeSlot node) {
    SimulatedProcess process = node.getProcess();
    return switch (fault) {
      case CRASH -> {
        process.kill();
        yield node::startIfStopped;
      }
      case POWER_LOSS ->
          cutPower(
              cluster.listNodes().stream()
                  .filter(other -> other.getHost().equals(node.getHost()))
                  .toList());
      case CLUSTER_POWER_LOSS -> cutPower(cluster.listNodes());
      case PAUSE -> {
        process.pause();
        yield process::resume;
      }
      case SLOWDOWN -> {
        process.setSlowdown(random.nextDouble(3, 30));
        yield () -> process.setSlowdown(1);
      }
      case ONE_WAY_CUT -> {
        network.cutLink(node.getHost(), chooseOne(cluster.listNodes()).getHost());
        yield network::healLinks;
      }
      case ISOLATION -> {
        for (NodeSlot other : cluster.listNodes()) {
          network.cutLink(node.getHost(), other.getHost());
          network.cutLink(other.getHost(), node.getHost());
        }
        yield network::healLinks;
      }
      case LOSSY_NETWORK -> {
        network.setLossProbability(random.nextDouble(0.002, 0.2));
        yield () -> network.setLossProbability(0);
      }
      case EMPTY_DISK, OLD_DISK, CORRUPT_FILE, FULL_DISK ->
          applyDiskFault(fault, (WorkerSlot) node);
    };
  }

  private Runnable applyDiskFault(Fault fault, WorkerSlot worker) {
    SimulatedDisk disk = worker.getDisk();
    return switch (fault) {
      case EMPTY_DISK -> {
        worker.losePower();
        worker.replaceDisk(new SimulatedDisk());
        yield worker::startIfStopped;
      }
      case OLD_DISK -> {
        SimulatedDisk backup = disk.copy();
        backup.setCapacityBytes(1L << 40);
        yield () -> {
          worker.losePower();
          worker.replaceDisk(backup);
          worker.startIfStopped();
        };
      }
      case CORRUPT_FILE -> {
        worker.corruptFile(random);
        yield () -> {};
      }
      default -> {
        disk.setCapacityBytes(0);
        yield () -> disk.setCapacityBytes(1L << 40);
      }
    };
  }

  private static Runnable cutPower(List<NodeSlot> nodes) {
    nodes.forEach(NodeSlot::losePower);
    return () -> nodes.forEach(NodeSlot::startIfStopped);
  }

  private <T> T chooseOne(List<T> options) {
    return options.get(random.nextInt(options.size()));
  }

  /** Draws from a log-uniform distribution. */
  private Duration drawDuration(double minMillis, double maxMillis) {
    return Duration.ofNanos(
        (long) (1e6 * minMillis * StrictMath.pow(maxMillis / minMillis, random.nextDouble())));
  }
}
