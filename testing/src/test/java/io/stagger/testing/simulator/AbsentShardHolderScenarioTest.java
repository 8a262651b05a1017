package io.stagger.testing.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.stagger.coordinator.core.CoordinatorSettings;
import io.stagger.transport.proto.FailureKind;
import io.stagger.transport.proto.InputSpec;
import io.stagger.transport.proto.JobSpec;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A machine with files of the input is down, and may return. */
class AbsentShardHolderScenarioTest extends LostMachineScenario {
  @Test
  void waitsForTheOnlyHolderOfInputThatIsNewerThanADiskLoss() throws IOException {
    killMachine();
    removeMachine();
    simulator.runFor(Duration.ofSeconds(5));
    for (int shard = 0; shard < 4; shard++) {
      Files.delete(shards.mountHost("host-" + shard).resolve("part-" + shard));
      writeShard(shard, "host-1");
    }
    var holders = List.of(cluster.listWorkers().get(1), cluster.listWorkers().get(5));
    holders.forEach(SimulatedCluster.WorkerSlot::losePower);
    simulator.runFor(Duration.ofSeconds(11));

    String jobId = submitJob(createSpec());
    simulator.runFor(Duration.ofSeconds(5));
    holders.forEach(SimulatedCluster.WorkerSlot::startIfStopped);

    assertCompletesCorrectly(jobId);
  }

  @Test
  void waitsForTheHolderOfTheManifestIfAnotherHostLacksTheDirectory() throws IOException {
    Path input = Files.createDirectory(shards.mountHost("host-0").resolve("night"));
    Files.copy(getEdgeFile(), input.resolve("part-0"));
    Files.createDirectory(shards.mountHost("host-1").resolve("night"));
    Files.writeString(input.resolve("_MANIFEST"), "part-0\n");
    var holders = List.of(cluster.listWorkers().get(1), cluster.listWorkers().get(5));
    holders.forEach(SimulatedCluster.WorkerSlot::losePower);
    simulator.runFor(Duration.ofSeconds(11));

    String jobId =
        submitJob(createSpec().setInput(InputSpec.newBuilder().setLocation(input.toString())));
    simulator.runFor(Duration.ofSeconds(5));
    holders.forEach(SimulatedCluster.WorkerSlot::startIfStopped);

    assertCompletesCorrectly(jobId);
  }

  @Test
  void aJobWithAManifestWaitsOnlyForTheMachineThatItNeeds() throws IOException {
    writeManifest();
    writeShard(3, "host-1");
    killMachine();
    simulator.runFor(Duration.ofMinutes(3));
    var neededWorkers = List.of(cluster.listWorkers().get(2), cluster.listWorkers().get(6));
    neededWorkers.forEach(worker -> worker.getProcess().pause());
    String jobId = submitJob(createSpecWithoutCount());
    simulator.runFor(Duration.ofSeconds(30));
    neededWorkers.forEach(worker -> worker.getProcess().resume());

    assertCompletesCorrectly(jobId);
  }

  @Test
  void waitsForTheOnlyHolderOfASingleFile() throws IOException {
    Path input = Files.copy(getEdgeFile(), shards.mountHost("host-3").resolve("edges"));
    killMachine();

    String jobId =
        submitJob(createSpec().setInput(InputSpec.newBuilder().setLocation(input.toString())));
    simulator.runFor(Duration.ofSeconds(5));
    listMachineWorkers().forEach(SimulatedCluster.WorkerSlot::startIfStopped);

    assertCompletesCorrectly(jobId);
  }

  @ParameterizedTest
  @CsvSource({"true, 0, 5", "false, 100, 130"})
  void aPathThatNoHostSeesFailsOnceNoHolderIsAwaited(
      boolean isUploadable, int minSeconds, int maxSeconds) {
    String location = shards.getPath().resolve("edges").toString();
    killMachine();
    long startNanos = simulator.nanoTime();

    String jobId =
        submitJob(
            createSpec()
                .setInput(InputSpec.newBuilder().setLocation(location))
                .addAllUploadableLocations(isUploadable ? List.of(location) : List.of()));

    assertThat(awaitEnd(jobId).getFailure().getKind())
        .isEqualTo(FailureKind.FAILURE_KIND_PATH_NOT_VISIBLE);
    assertThat(Duration.ofNanos(simulator.nanoTime() - startNanos))
        .isBetween(Duration.ofSeconds(minSeconds), Duration.ofSeconds(maxSeconds));
  }

  @Test
  void laterOutagesDoNotExtendTheWaitForAbsentHosts() {
    String location = shards.getPath().resolve("edges").toString();
    killMachine();
    String jobId = submitJob(createSpec().setInput(InputSpec.newBuilder().setLocation(location)));
    var workers = cluster.listWorkers();
    for (int host = 0; host < 3; host++) {
      simulator.runFor(Duration.ofSeconds(30));
      workers.get(host).losePower();
      workers.get(host + 4).losePower();
      simulator.runFor(Duration.ofSeconds(15));
      int previousHost = (host + 3) % 4;
      workers.get(previousHost).startIfStopped();
      workers.get(previousHost + 4).startIfStopped();
    }
    simulator.runFor(Duration.ofSeconds(15));

    var job = client.call(service -> service.awaitJob(jobId, Duration.ZERO));
    assertThat(job.getFailure().getKind()).isEqualTo(FailureKind.FAILURE_KIND_PATH_NOT_VISIBLE);
  }

  @Test
  void anElectionDoesNotExtendTheWaitForAnAbsentHost() {
    String location = shards.getPath().resolve("edges").toString();
    killMachine();
    String jobId = submitJob(createSpec().setInput(InputSpec.newBuilder().setLocation(location)));
    simulator.runFor(Duration.ofSeconds(90));
    var leader = cluster.findLeader();
    leader.losePower();
    leader.startIfStopped();
    simulator.runFor(Duration.ofSeconds(60));

    var job = client.call(service -> service.awaitJob(jobId, Duration.ZERO));
    assertThat(job.getFailure().getKind()).isEqualTo(FailureKind.FAILURE_KIND_PATH_NOT_VISIBLE);
  }

  @Test
  void jobsThatWaitForAnAbsentHostDelayNoOtherJob() throws IOException {
    Path input = Files.copy(getEdgeFile(), shards.mountHost("host-3").resolve("edges"));
    killMachine();
    JobSpec spec =
        createSpec()
            .setInput(
                InputSpec.newBuilder()
                    .setLocation(shards.getPath().resolve(input.getFileName()).toString()))
            .build();
    List<String> waitingJobIds =
        Stream.generate(() -> submitJob(spec.toBuilder()))
            .limit(CoordinatorSettings.DEFAULT.maxRunningJobs())
            .toList();

    assertCompletesCorrectly(submitJob(workload.createSpec()));

    // These jobs would have failed if the last one had waited for their timeout.
    listMachineWorkers().forEach(SimulatedCluster.WorkerSlot::startIfStopped);
    waitingJobIds.forEach(this::assertCompletesCorrectly);
  }
}
