package io.stagger.testing.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stagger.coordinator.core.ClusterService;
import io.stagger.coordinator.metadata.JobTable;
import io.stagger.coordinator.proto.ClusterView;
import io.stagger.coordinator.proto.JobState;
import io.stagger.coordinator.proto.JobView;
import io.stagger.coordinator.proto.WorkerState;
import io.stagger.coordinator.proto.WorkerView;
import io.stagger.testing.disk.SimulatedDisk;
import io.stagger.testing.simulator.SimulatedCluster.NodeSlot;
import io.stagger.testing.simulator.SimulatedCluster.WorkerSlot;
import io.stagger.transport.proto.Failure;
import io.stagger.transport.proto.FailureKind;
import io.stagger.transport.proto.InputSpec;
import io.stagger.transport.proto.JobSpec;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CoordinatorScenarioTest extends CoordinatorScenario {
  @Test
  void refusesWithinSecondsAndCountsTheFailureDomainsThatAnswer() {
    startCluster(3, 1L << 32);
    cluster.listWorkers().stream().skip(1).forEach(worker -> worker.getProcess().pause());

    CompletableFuture<JobView> reply =
        cluster.findLeader().getService().submitJob(workload.createSpec().build());
    simulator.runUntil(reply::isDone, Duration.ofSeconds(4));

    assertThat(reply.exceptionNow()).hasMessageContaining("needs 2 failure domains, but 1 answer");
    assertThat(client.call(ClusterService::listJobs)).isEmpty();
  }

  @Test
  void refusesAJobThatCannotFitWithTheNumbers() {
    startCluster(2, 10_000);

    JobView job = awaitEnd(submitJob(workload.createSpec()));

    assertThat(job.getAccepted()).isFalse();
    assertThat(job.getFailure().getKind()).isEqualTo(FailureKind.FAILURE_KIND_REFUSED);
    assertThat(job.getFailure().getMessage())
        .containsPattern("needs about \\S+ MiB of memory, but its 2 workers have");
  }

  @Test
  void jobsWhoseModelsDoNotFitTogetherRunInTurn(@TempDir Path directory) throws IOException {
    startCluster(2, 1L << 32);
    var kMeans = new KMeansWorkload(directory, simulator.createRandom());
    long datasetBytes = importDataset(kMeans.createSpec());
    cluster.listWorkers().forEach(worker -> worker.getProcess().setSlowdown(100));
    String probeId = submitJob(kMeans.createSpec());
    JobTable records = cluster.findLeader().getState().getJobs();
    simulator.runUntil(() -> records.getJob(probeId).getEndMillis() > 0, Duration.ofMinutes(5));
    restartWorkers(2, 2 * datasetBytes + records.getJob(probeId).getModelBytes() * 5 / 2);
    simulator.runFor(Duration.ofSeconds(3));
    cluster.listWorkers().forEach(worker -> worker.getProcess().setSlowdown(100));

    List<String> jobIds = Stream.generate(() -> submitJob(kMeans.createSpec())).limit(4).toList();
    List<JobView> jobs = jobIds.stream().map(this::awaitEnd).toList();

    assertThat(jobs).allMatch(job -> job.getState() == JobState.JOB_STATE_COMPLETE);
    assertThat(jobs).extracting(job -> job.getStages(1).getAttemptCount()).containsOnly(1, 2);
  }

  @Test
  void aJobIsNotAcceptedBeforeItsVertexValuesAreRead() {
    startCluster(2, 1L << 32);
    awaitEnd(submitOnDataset());
    InputSpec edges = workload.createSpec().getInput();
    InputSpec missing = edges.toBuilder().setLocation(edges.getLocation() + "/missing").build();

    for (JobSpec.Builder spec :
        List.of(
            workload.createSpec(), workload.createSpec().clearInput().setDatasetName("links"))) {
      JobView job = awaitEnd(submitJob(spec.putVertexValues("teleport", missing)));

      assertThat(job.getFailure().getMessage()).contains("/missing");
      assertThat(job.getAccepted()).isFalse();
    }
  }

  @Test
  void anAcceptedJobWaitsOutAnOutage() {
    startCluster(4, 1L << 32);
    String jobId = submitOnDataset();
    cluster.listWorkers().forEach(NodeSlot::losePower);
    simulator.runFor(Duration.ofMinutes(2));
    assertThat(client.call(service -> service.getJob(jobId)).getWaitReason())
        .contains("but 0 answer");

    cluster.listWorkers().forEach(NodeSlot::startIfStopped);

    assertCompletesCorrectly(jobId);
  }

  @Test
  void aJobFailsAndNamesTheBlockWhoseCopiesAreAllGone() {
    startCluster(2, 1L << 32);
    String jobId = submitOnDataset();
    deleteInput(workload);
    for (WorkerSlot worker : cluster.listWorkers()) {
      worker.losePower();
      worker.replaceDisk(new SimulatedDisk());
      worker.startIfStopped();
    }

    Failure failure = awaitEnd(jobId).getFailure();

    assertThat(failure.getKind()).isEqualTo(FailureKind.FAILURE_KIND_DATA_LOST);
    assertThat(failure.getMessage()).containsPattern("every copy of block [0-9_]+ is lost");
  }

  @Test
  void drainedWorkersLeaveWithoutLosingData() {
    startCluster(5, 1L << 32);
    String jobId = submitOnDataset();
    assertThatThrownBy(() -> client.call(service -> service.removeWorker("worker-0")))
        .hasMessageContaining("not drained");

    for (int index = 0; index < 3; index++) {
      String nodeId = "worker-" + index;
      client.call(service -> service.drainWorker(nodeId));
      while (client.call(ClusterService::getCluster).getWorkers(0).getState()
          != WorkerState.WORKER_STATE_DRAINED) {
        client.sleep(Duration.ofMillis(200), () -> "draining " + nodeId);
      }
      cluster.listWorkers().get(index).losePower();
      client.call(service -> service.removeWorker(nodeId));
    }

    assertCompletesCorrectly(jobId);
    assertThat(client.call(ClusterService::getCluster).getUnderReplicatedBlockCount()).isZero();
  }

  @Test
  void aResultGetsAThirdCopyAndDeletionFreesEveryDisk() {
    startCluster(4, 1L << 32);
    String jobId = submitJob(workload.createSpec());
    awaitEnd(jobId);
    simulator.runFor(Duration.ofSeconds(10));
    ClusterView view = client.call(ClusterService::getCluster);
    assertThat(view.getWorkersList().stream().mapToLong(WorkerView::getBlockCount).sum())
        .isEqualTo(3 * view.getBlockCount())
        .isPositive();

    client.call(service -> service.deleteJob(jobId));
    simulator.runFor(Duration.ofSeconds(10));

    assertThat(
            cluster.listWorkers().stream().flatMap(worker -> worker.getDisk().listFiles().stream()))
        .noneMatch(name -> name.endsWith(".block"));
  }

  @Test
  void retentionDropsOnlyResultsThatWereExported() {
    startCluster(2, 1L << 32);
    String unexportedId = submitJob(workload.createSpec());
    List<String> exportedIds = new ArrayList<>();
    for (int index = 0; index < 22; index++) {
      exportedIds.add(submitJob(workload.createSpec()));
      assertCompletesCorrectly(exportedIds.getLast());
    }

    assertThatThrownBy(() -> client.readRound(exportedIds.getFirst(), false))
        .hasMessageContaining("expired");
    assertCompletesCorrectly(exportedIds.get(2));
    assertCompletesCorrectly(unexportedId);
  }

  @Test
  void retentionKeepsAResultThatIsBeingExportedAgain() {
    startCluster(2, 1L << 32);
    String jobId = submitJob(workload.createSpec());
    assertCompletesCorrectly(jobId);
    client.call(service -> service.openResult(jobId, false));

    for (int index = 0; index < 22; index++) {
      assertCompletesCorrectly(submitJob(workload.createSpec()));
    }

    assertCompletesCorrectly(jobId);
  }

  @Test
  void aKeyAttachesToItsJobAndRejectsOtherParameters() {
    startCluster(2, 1L << 32);
    JobSpec.Builder spec = workload.createSpec().setIdempotencyKey("nightly");
    String jobId = submitJob(spec);

    assertThat(submitJob(spec)).isEqualTo(jobId);
    assertThatThrownBy(() -> submitJob(spec.putParameters("damping", "0.5")))
        .hasMessageContaining("other inputs or parameters");
  }

  @Test
  void aDeadlineOrACancellationEndsTheJobAndKeepsNoBlock() {
    startCluster(2, 1L << 32);
    cluster.listWorkers().forEach(worker -> worker.getProcess().setSlowdown(1_000));
    String lateId = submitJob(workload.createSpec().setDeadlineMillis(2_000));
    String cancelledId = submitJob(workload.createSpec());

    assertThat(client.call(service -> service.cancelJob(cancelledId)).getState())
        .isEqualTo(JobState.JOB_STATE_CANCELLED);
    assertThat(awaitEnd(lateId).getFailure().getKind())
        .isEqualTo(FailureKind.FAILURE_KIND_DEADLINE_EXCEEDED);
    assertThat(client.call(ClusterService::getCluster).getBlockCount()).isZero();
  }

  private String submitOnDataset() {
    awaitEnd(submitJob(workload.createSpec().clearAlgorithm().setDatasetName("links")));
    return submitJob(workload.createSpec().clearInput().setDatasetName("links"));
  }
}
