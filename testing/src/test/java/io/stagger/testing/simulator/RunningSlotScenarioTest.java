package io.stagger.testing.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.stagger.coordinator.core.CoordinatorSettings;
import io.stagger.coordinator.metadata.JobStage;
import io.stagger.coordinator.proto.JobState;
import io.stagger.coordinator.proto.JobView;
import io.stagger.transport.proto.InputSpec;
import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Later jobs compute in the slots of jobs that wait for an absent machine. */
class RunningSlotScenarioTest extends LostMachineScenario {
  private static final int SLOT_COUNT = CoordinatorSettings.DEFAULT.maxRunningJobs();

  private List<String> waitingIds = List.of();
  private List<String> computingIds = List.of();

  @ParameterizedTest
  @CsvSource({"4, 1", "1, 4"})
  void anElectionAbortsNoComputingJob(int waitingCount, int computingCount) throws IOException {
    submitJobs(waitingCount, computingCount);
    List<Long> attemptIds = listComputingAttemptIds();

    var leader = cluster.findLeader();
    leader.losePower();
    leader.startIfStopped();
    simulator.runFor(Duration.ofSeconds(10));

    assertThat(listComputingAttemptIds()).hasSize(computingCount).isEqualTo(attemptIds);
    assertThat(computingIds).allMatch(id -> getJob(id).getState() == JobState.JOB_STATE_RUNNING);
    listMachineWorkers().forEach(SimulatedCluster.WorkerSlot::startIfStopped);
    setSlowdown(1);
    computingIds.forEach(this::assertCompletesCorrectly);
    waitingIds.forEach(this::assertCompletesCorrectly);
  }

  @Test
  void aResumedJobTakesTheNextFreeSlot() throws IOException {
    submitJobs(1, SLOT_COUNT);
    String lastId = submitStoredJob();
    String resumedId = waitingIds.getFirst();

    listMachineWorkers().forEach(SimulatedCluster.WorkerSlot::startIfStopped);
    simulator.runFor(Duration.ofSeconds(5));
    assertThat(listRunningJobIds()).isEqualTo(computingIds);
    assertThat(getJob(resumedId).getWaitReason()).startsWith("queued");

    client.call(service -> service.cancelJob(computingIds.getFirst()).thenApply(_ -> true));
    simulator.runFor(Duration.ofSeconds(2));
    assertThat(listRunningJobIds()).hasSize(SLOT_COUNT).contains(resumedId).doesNotContain(lastId);
    setSlowdown(1);
    assertCompletesCorrectly(resumedId);
  }

  private void submitJobs(int waitingCount, int computingCount) throws IOException {
    importDataset(workload.createSpec());
    Files.copy(getEdgeFile(), shards.mountHost("host-3").resolve("edges"));
    killMachine();
    var input = InputSpec.newBuilder().setLocation(shards.getPath().resolve("edges").toString());
    waitingIds =
        Stream.generate(() -> submitJob(createSpec().setInput(input))).limit(waitingCount).toList();
    simulator.runFor(Duration.ofSeconds(5));
    assertThat(waitingIds).allMatch(id -> getJob(id).getWaitReason().contains("absent"));
    setSlowdown(3000);
    computingIds = Stream.generate(this::submitStoredJob).limit(computingCount).toList();
    simulator.runFor(Duration.ofSeconds(3));
    assertThat(listRunningJobIds()).isEqualTo(computingIds);
  }

  private String submitStoredJob() {
    return submitJob(workload.createSpec().clearInput().setDatasetName("stored"));
  }

  private void setSlowdown(int factor) {
    listRemainingWorkers().forEach(worker -> worker.getProcess().setSlowdown(factor));
  }

  private Stream<JobStage> streamRunningStages() {
    return cluster.findLeader().getState().getJobs().listRunningStages().stream();
  }

  private List<String> listRunningJobIds() {
    return streamRunningStages().map(stage -> stage.job().getId()).distinct().toList();
  }

  private List<Long> listComputingAttemptIds() {
    return streamRunningStages()
        .filter(stage -> computingIds.contains(stage.job().getId()))
        .map(JobStage::getAttemptId)
        .toList();
  }

  private JobView getJob(String jobId) {
    return client.call(service -> service.awaitJob(jobId, Duration.ZERO));
  }
}
