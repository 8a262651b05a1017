package io.stagger.testing.simulator;

import io.stagger.simulation.SimulatedProcess;
import io.stagger.simulation.Simulator;
import io.stagger.testing.simulator.SimulatedCluster.WorkerSlot;
import java.time.Duration;
import java.util.random.RandomGenerator;

/** Gives one worker after another a slow link or repeated pauses, each for some seconds. */
final class DegradationSchedule {
  private final Simulator simulator;
  private final SimulatedCluster cluster;
  private final RandomGenerator random;
  private Runnable endFault = () -> {};
  private int faultCount;
  private boolean stopped;

  DegradationSchedule(Simulator simulator, SimulatedCluster cluster) {
    this.simulator = simulator;
    this.cluster = cluster;
    random = simulator.createRandom();
    simulator.schedule(Duration.ofMillis(random.nextInt(2_000)), this::replaceFault);
  }

  void stop() {
    stopped = true;
    endFault.run();
  }

  private void replaceFault() {
    if (stopped) {
      return;
    }
    endFault.run();
    faultCount++;
    WorkerSlot worker = cluster.listWorkers().get(random.nextInt(cluster.listWorkers().size()));
    if (random.nextBoolean()) {
      cluster.getNetwork().setLinkNanosPerByte(worker.getHost(), 20_000L << random.nextInt(4));
      endFault = () -> cluster.getNetwork().setLinkNanosPerByte(worker.getHost(), 0);
    } else {
      SimulatedProcess process = worker.getProcess();
      pauseRepeatedly(process, Duration.ofMillis(random.nextInt(300, 2_000)), faultCount);
      endFault = process::resume;
    }
    simulator.schedule(Duration.ofMillis(random.nextInt(2_000, 8_000)), this::replaceFault);
  }

  private void pauseRepeatedly(SimulatedProcess process, Duration pause, int faultNumber) {
    if (!stopped && faultNumber == faultCount) {
      process.pause();
      simulator.schedule(pause, process::resume);
      simulator.schedule(
          pause.plus(pause.dividedBy(9)), () -> pauseRepeatedly(process, pause, faultNumber));
    }
  }
}
