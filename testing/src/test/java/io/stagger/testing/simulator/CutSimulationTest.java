package io.stagger.testing.simulator;

import io.stagger.simulation.Simulator;
import io.stagger.testing.simulator.SimulatedCluster.WorkerSlot;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * A random cut begins at a random time of a job and never ends, with or without an election and a
 * lost worker. {@code -Dcuts.firstSeed} and {@code -Dcuts.seedCount} select other seeds.
 */
class CutSimulationTest extends CutScenario {
  static LongStream listSeeds() {
    long firstSeed = Long.getLong("cuts.firstSeed", 0);
    return LongStream.range(firstSeed, firstSeed + Long.getLong("cuts.seedCount", 12));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void jobCompletesWithinAMinute(long seed) {
    SplittableRandom random = new Simulator(seed).createRandom();
    startDomains(random.ints(random.nextInt(4, 9), 1, 4).toArray());
    Workload source = random.nextBoolean() ? kMeans : workload;
    setComputeSlowdown(100);
    String jobId = submitJob(createSpec(source));
    simulator.runFor(Duration.ofMillis(random.nextInt(1 << random.nextInt(6, 15))));

    // The last two failure domains reach everything.
    List<WorkerSlot> candidates = new ArrayList<>();
    domains.subList(0, domains.size() - 2).forEach(candidates::addAll);
    if (random.nextBoolean()) {
      Collections.shuffle(candidates, random);
    }
    int firstEnd = random.nextInt(1, candidates.size());
    List<WorkerSlot> first = candidates.subList(0, firstEnd);
    List<WorkerSlot> second =
        candidates.subList(firstEnd, random.nextInt(firstEnd, candidates.size()) + 1);
    cutOneWay(first, second);
    if (random.nextBoolean()) {
      cutOneWay(second, first);
    }
    if (random.nextInt(3) == 0) {
      simulator.schedule(
          Duration.ofMillis(random.nextInt(15_000)), () -> cluster.findLeader().losePower());
    }
    if (random.nextInt(3) == 0) {
      WorkerSlot lost = candidates.get(random.nextInt(candidates.size()));
      simulator.schedule(Duration.ofMillis(random.nextInt(15_000)), lost::losePower);
    }
    simulator.schedule(Duration.ofSeconds(12), () -> setComputeSlowdown(1));

    assertCompletesWithin(Duration.ofMinutes(1), jobId);

    source.checkFinalResult(client.readRound(jobId, false));
  }
}
