package io.stagger.testing.simulator;

import io.stagger.coordinator.metadata.JobTable;
import io.stagger.coordinator.proto.JobRecord;
import io.stagger.testing.simulator.SimulatedCluster.NodeSlot;
import io.stagger.testing.simulator.SimulatedCluster.WorkerSlot;
import io.stagger.transport.proto.InputSpec;
import io.stagger.transport.proto.JobSpec;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Holders stop and return, leaders change, and inputs vanish, but no disk is lost. A job that only
 * waited would complete, so each job must.
 */
class RecomputeSimulationTest extends RecomputeScenario {
  private final List<String> jobIds = new ArrayList<>();
  private final List<Path> inputFiles = new ArrayList<>();

  @TempDir Path directory;

  static LongStream listSeeds() {
    return LongStream.range(0, 24);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void everyAcceptedJobSurvivesOutagesOfItsHolders(long seed) throws IOException {
    RandomGenerator random = new SplittableRandom(seed);
    startCluster(6, LARGE_MEMORY_BYTES);
    importDataset(workload.createSpec());
    inputFiles.add(Path.of(workload.createSpec().getInput().getLocation()));
    for (int index = 0; index < 2; index++) {
      jobIds.add(awaitIteration(createRandomSpec(random)));
    }

    for (int outage = 0; outage < 3; outage++) {
      setSlowdown(random.nextBoolean() ? 20 : 300);
      if (random.nextBoolean()) {
        Files.deleteIfExists(inputFiles.get(random.nextInt(inputFiles.size())));
      }
      List<WorkerSlot> workers = new ArrayList<>(cluster.listWorkers());
      Collections.shuffle(workers, random);
      workers.subList(0, random.nextInt(2, 5)).forEach(NodeSlot::losePower);
      runWithInvariant(Duration.ofMillis(random.nextInt(2_000, 30_000)));
      if (random.nextInt(3) == 0) {
        cluster.findLeader().losePower();
        runWithInvariant(Duration.ofMillis(random.nextInt(8_000)));
      }
      cluster.listNodes().forEach(NodeSlot::startIfStopped);
      runWithInvariant(Duration.ofMillis(random.nextInt(1_000)));
    }

    setSlowdown(1);
    jobIds.forEach(this::assertCompletesCorrectly);
  }

  private JobSpec.Builder createRandomSpec(RandomGenerator random) throws IOException {
    JobSpec.Builder spec =
        random.nextInt(3) == 0 ? workload.createSpec() : createStoredSpec(workload);
    for (String name : List.of("teleport", "warm-start")) {
      if (random.nextInt(3) > 0) {
        inputFiles.add(directory.resolve(name + inputFiles.size()));
        InputSpec values = writeUniformValues(inputFiles.getLast());
        spec.putVertexValues(name, random.nextInt(3) == 0 ? uploadInput(values) : values);
      }
    }
    return spec.putParameters("tolerance", "1e-10");
  }

  private void runWithInvariant(Duration duration) {
    JobTable jobs = cluster.findLeader().getState().getJobs();
    JobRecord[] records = jobIds.stream().map(jobs::getJob).toArray(JobRecord[]::new);
    simulator.tryRunUntil(
        () -> {
          for (int index = 0; index < records.length; index++) {
            JobRecord current = jobs.getJob(jobIds.get(index));
            LogInvariants.checkFinishedStagesKept(records[index], current);
            records[index] = current;
          }
          return false;
        },
        duration);
  }
}
