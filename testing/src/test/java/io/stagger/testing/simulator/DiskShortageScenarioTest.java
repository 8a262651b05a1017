package io.stagger.testing.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stagger.coordinator.core.ClusterService;
import io.stagger.coordinator.proto.JobState;
import io.stagger.coordinator.proto.JobView;
import io.stagger.testing.promises.UserJarFixture;
import io.stagger.testing.simulator.SimulatedCluster.NodeSlot;
import io.stagger.testing.simulator.SimulatedCluster.WorkerSlot;
import io.stagger.transport.proto.BlockRef;
import io.stagger.transport.proto.FailureKind;
import io.stagger.transport.proto.JobSpec;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Full disks end in a refusal before acceptance, and in a wait after it. */
class DiskShortageScenarioTest extends ShortageScenario {
  /** About one copy of the result of {@code kMeans}. */
  private static final long LABEL_BYTES = 80_000;

  @Test
  void aJobIsRefusedIfOnlyOneFailureDomainHasSpace() {
    startCluster(2, LARGE_MEMORY_BYTES);
    setFreeBytes(cluster.listWorkers().getLast(), 0);
    simulator.runFor(Duration.ofSeconds(5));

    assertRefused(submitJob(workload.createSpec()), "0 MiB free for copies in two failure domains");
  }

  @Test
  void aJobWhoseResultDoesNotFitBesideItsInputIsRefused() {
    startCluster(2, LARGE_MEMORY_BYTES);
    importDataset(kMeans.createSpec());
    long datasetBytes =
        LARGE_DISK_BYTES - cluster.listWorkers().getFirst().getDisk().getFreeBytes();
    setAllFreeBytes(datasetBytes + 20_000);

    assertRefused(submitJob(kMeans.createSpec()), "of disk with replicas");
  }

  @Test
  void oneOfTwoJobsIsRefusedIfNoResultFitsBesideBothInputs() {
    startCluster(2, LARGE_MEMORY_BYTES);
    importDataset(kMeans.createSpec());
    long datasetBytes =
        LARGE_DISK_BYTES - cluster.listWorkers().getFirst().getDisk().getFreeBytes();
    setAllFreeBytes(2 * datasetBytes + 20_000);

    List<String> jobIds =
        Stream.generate(() -> submitJob(kMeans.createSpec().setDeadlineMillis(200_000)))
            .limit(2)
            .toList();

    assertThat(jobIds.stream().map(id -> awaitEnd(id).getFailure().getKind()))
        .containsExactlyInAnyOrder(
            FailureKind.FAILURE_KIND_UNSPECIFIED, FailureKind.FAILURE_KIND_REFUSED);
  }

  @ParameterizedTest(name = "on a stored dataset: {0}")
  @ValueSource(booleans = {false, true})
  void aReservationOfARunningJobSurvivesAnElection(boolean isStored) {
    startCluster(2, LARGE_MEMORY_BYTES);
    importDataset(kMeans.createSpec());
    long datasetBytes =
        LARGE_DISK_BYTES - cluster.listWorkers().getFirst().getDisk().getFreeBytes();
    setSlowdown(1000);
    String firstId =
        submitJob(
            (isStored ? createStoredSpec(kMeans) : kMeans.createSpec())
                .putParameters("max-rounds", "1000"));
    runUntil(() -> getJob(firstId).getAccepted());
    cluster.listCoordinators().forEach(NodeSlot::losePower);
    cluster.listCoordinators().forEach(NodeSlot::startIfStopped);
    setAllFreeBytes(datasetBytes + LABEL_BYTES * 3 / 2);

    assertRefused(submitJob(kMeans.createSpec()), "of which running jobs need");
  }

  @Test
  void aJobOnADatasetWaitsUntilItsResultFitsBesideEarlierJobs() {
    startCluster(2, LARGE_MEMORY_BYTES);
    importDataset(kMeans.createSpec());
    setAllFreeBytes(LABEL_BYTES * 3 / 2);
    setSlowdown(1000);
    String firstId = submitJob(createStoredSpec(kMeans).putParameters("max-rounds", "1000"));
    String secondId = submitJob(createStoredSpec(kMeans));
    runUntil(() -> getJob(firstId).getAccepted());

    assertThat(getJob(secondId).getWaitReason()).contains("earlier jobs need");
    client.call(service -> service.cancelJob(firstId));
    runUntil(() -> getLastStage(secondId).isRunning());
  }

  @ParameterizedTest(name = "points: {0}")
  @ValueSource(booleans = {false, true})
  void aJobWithStringIdsIsRefusedUnlessItsResultFits(boolean isPoints, @TempDir Path directory)
      throws IOException {
    int idCount = 4000;
    int idBytes = 200;
    StringBuilder text = new StringBuilder(isPoints ? "page,x\n" : "src,dst\n");
    for (int index = 0; index < idCount; index++) {
      text.append("p%0199d,".formatted(index))
          .append(isPoints ? index + ".5\n" : "p%0199d\n".formatted((index + 1) % idCount));
    }
    JobSpec.Builder spec = (isPoints ? kMeans : workload).createSpec().setDeadlineMillis(200_000);
    spec.getInputBuilder()
        .setLocation(Files.writeString(directory.resolve("input.csv"), text).toString())
        .putAllOptions(isPoints ? Map.of("id-column", "page") : Map.of());
    startCluster(2, LARGE_MEMORY_BYTES);
    importDataset(spec.clone());
    long datasetBytes =
        LARGE_DISK_BYTES - cluster.listWorkers().getFirst().getDisk().getFreeBytes();

    setAllFreeBytes(datasetBytes + idCount * idBytes * 3 / 4);
    assertRefused(submitJob(spec.clone()), "of disk with replicas");

    simulator.runFor(Duration.ofSeconds(40));
    setAllFreeBytes(datasetBytes + (isPoints ? 1L : 3L) * idCount * idBytes * 5 / 4);
    assertThat(awaitEnd(submitJob(spec.clone())).getState()).isEqualTo(JobState.JOB_STATE_COMPLETE);
  }

  @Test
  void aJarJobOnADatasetWithIdsDoesNotWaitForDiskSpaceOnceAccepted(@TempDir Path directory)
      throws IOException {
    JobSpec spec = prepareJarJobWithoutSpaceForIds(directory).setIdempotencyKey("jar").build();

    // SimulatedClient would retry a refusal.
    var submission = cluster.findLeader().getService().submitJob(spec);
    simulator.runFor(Duration.ofSeconds(60));

    if (submission.isCompletedExceptionally()) {
      assertThat(submission.exceptionNow()).hasMessageContaining("of disk with replicas");
    } else {
      String jobId = submission.resultNow().getId();
      assertThat(getJob(jobId).getWaitReason()).isEmpty();
      assertRefused(jobId, "of disk with replicas");
    }
  }

  @Test
  void aJarJobThatIgnoresIdsCompletesWithoutSpaceForThem(@TempDir Path directory)
      throws IOException {
    JobSpec.Builder spec = prepareJarJobWithoutSpaceForIds(directory);

    JobView job = awaitEnd(submitJob(spec.setAlgorithm("constant").clearParameters()));

    assertThat(job.getState()).isEqualTo(JobState.JOB_STATE_COMPLETE);
    assertThat(job.getAccepted()).isTrue();
  }

  @Test
  void aJarJobIsAcceptedOnceItsIdsFitEvenAfterAnElection(@TempDir Path directory)
      throws IOException {
    JobSpec.Builder spec = prepareJarJobWithoutSpaceForIds(directory);
    setSlowdown(1000);
    String jobId =
        submitJob(
            spec.setAlgorithm("constant").clearParameters().putParameters("rounds", "1000000"));
    runUntil(() -> getLastStage(jobId).getRecord().hasCheckpoint());
    cluster.listCoordinators().forEach(NodeSlot::losePower);
    cluster.listCoordinators().forEach(NodeSlot::startIfStopped);
    simulator.runFor(Duration.ofSeconds(5));
    assertThat(getJob(jobId).getAccepted()).isFalse();

    setAllFreeBytes(LARGE_DISK_BYTES);

    assertThat(getJob(jobId).getAccepted()).isTrue();
    assertThat(getJob(jobId).getState()).isEqualTo(JobState.JOB_STATE_RUNNING);
  }

  @Test
  void aJobCompletesIfOneDiskIsFullInOneOfTwoRacks() {
    createCluster(4, 4, LARGE_MEMORY_BYTES);
    for (int index = 0; index < 4; index++) {
      cluster.listWorkers().get(index).setFailureDomain("rack-" + index / 2);
    }
    cluster.listNodes().forEach(NodeSlot::startIfStopped);
    simulator.runFor(Duration.ofSeconds(1));
    setFreeBytes(cluster.listWorkers().get(1), 0);
    simulator.runFor(Duration.ofSeconds(5));

    assertCompletesCorrectly(submitJob(workload.createSpec().setDeadlineMillis(60_000)));
  }

  @Test
  void aJobOnADatasetIsRefusedIfItsResultDoesNotFit() {
    startCluster(2, LARGE_MEMORY_BYTES);
    importDataset(workload.createSpec());
    setAllFreeBytes(0);

    var reply = cluster.findLeader().getService().submitJob(createStoredSpec(workload).build());
    runUntil(reply::isDone);

    assertThatThrownBy(reply::join).hasMessageContaining("of disk with replicas");
  }

  @Test
  void theLaterOfTwoImportsThatFillTheDisksIsRefused() {
    startCluster(2, LARGE_MEMORY_BYTES);
    setSlowdown(1000);
    List<String> jobIds = List.of(submitImport("first"), submitImport("second"));
    runUntil(() -> jobIds.stream().allMatch(id -> getLastStage(id).job().hasReservation()));
    cluster.listWorkers().forEach(worker -> setFreeBytes(worker, 0));
    setSlowdown(1);

    assertRefused(jobIds.getLast(), "the disks are full");
    assertThat(getJob(jobIds.getFirst()).getWaitReason()).contains("the disks are full");
    setAllFreeBytes(LARGE_DISK_BYTES);
    assertThat(awaitEnd(jobIds.getFirst()).getState()).isEqualTo(JobState.JOB_STATE_COMPLETE);
  }

  @Test
  void anAcceptedJobWaitsAndMovesToWorkersWithSpace() {
    createCluster(4, 4, LARGE_MEMORY_BYTES);
    cluster.listNodes().subList(0, 5).forEach(NodeSlot::startIfStopped);
    simulator.runFor(Duration.ofSeconds(1));
    importDataset(workload.createSpec());
    String jobId = blockAcceptedJobs(1).getFirst();
    simulator.runFor(Duration.ofSeconds(80));
    assertThat(getJob(jobId).getState()).isEqualTo(JobState.JOB_STATE_RUNNING);
    assertThat(getJob(jobId).getWaitReason()).isNotEmpty();

    cluster.listWorkers().forEach(WorkerSlot::startIfStopped);

    assertCompletesCorrectly(jobId);
  }

  @Test
  void blockedAcceptedJobsTakeTurnsAndResumeWhenSpaceIsFreed() {
    startCluster(2, LARGE_MEMORY_BYTES);
    importDataset(workload.createSpec());
    List<String> jobIds = blockAcceptedJobs(2);

    for (String jobId : jobIds.reversed()) {
      runUntil(() -> !getLastStage(jobId).isRunning());
      simulator.runFor(Duration.ofSeconds(1));
      assertThat(getJob(jobId).getWaitReason()).contains("the disks are full");
    }
    setAllFreeBytes(LARGE_DISK_BYTES);
    simulator.runFor(Duration.ofSeconds(10));

    assertThat(jobIds).allMatch(id -> getJob(id).getState() == JobState.JOB_STATE_COMPLETE);
    jobIds.forEach(this::assertCompletesCorrectly);
  }

  private JobSpec.Builder prepareJarJobWithoutSpaceForIds(Path directory) throws IOException {
    Stream<String> rows =
        IntStream.range(0, 4000).mapToObj(index -> "p%0199d,%d.5".formatted(index, index));
    Path input = directory.resolve("input.csv");
    Files.write(input, Stream.concat(Stream.of("page,x"), rows).toList());
    JobSpec.Builder importSpec = kMeans.createSpec();
    importSpec.getInputBuilder().setLocation(input.toString()).putOptions("id-column", "page");
    startCluster(2, LARGE_MEMORY_BYTES);
    importDataset(importSpec);
    setAllFreeBytes(Files.size(input) / 2);
    MemorySegment jar = UserJarFixture.buildJar(directory);
    long leaseId = client.call(ClusterService::openUpload);
    BlockRef jarBlock = client.call(service -> service.uploadBlock(leaseId, jar));
    return createStoredSpec(kMeans).putAttachments("jar", jarBlock);
  }

  private List<String> blockAcceptedJobs(int jobCount) {
    setSlowdown(1000);
    List<String> jobIds =
        Stream.generate(() -> submitJob(createStoredSpec(workload))).limit(jobCount).toList();
    runUntil(() -> jobIds.stream().allMatch(id -> getLastStage(id).isRunning()));
    cluster.listWorkers().subList(0, 2).forEach(worker -> setFreeBytes(worker, 0));
    setSlowdown(1);
    return jobIds;
  }

  private String submitImport(String datasetName) {
    JobSpec.Builder spec = kMeans.createSpec().clearAlgorithm().clearParameters();
    return submitJob(spec.setDatasetName(datasetName));
  }

  private void assertRefused(String jobId, String expectedMessage) {
    JobView job = awaitEnd(jobId);
    assertThat(job.getAccepted()).isFalse();
    assertThat(job.getFailure().getKind()).isEqualTo(FailureKind.FAILURE_KIND_REFUSED);
    assertThat(job.getFailure().getMessage()).contains(expectedMessage);
  }

  private void setAllFreeBytes(long freeBytes) {
    cluster.listWorkers().forEach(worker -> setFreeBytes(worker, freeBytes));
    simulator.runFor(Duration.ofSeconds(5));
  }
}
