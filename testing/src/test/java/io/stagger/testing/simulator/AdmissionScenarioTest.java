package io.stagger.testing.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.stagger.coordinator.proto.JobState;
import io.stagger.coordinator.proto.JobView;
import io.stagger.transport.proto.FailureKind;
import io.stagger.transport.proto.JobSpec;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class AdmissionScenarioTest extends CoordinatorScenario {
  private KMeansWorkload kMeans;

  @BeforeEach
  void createPoints(@TempDir Path directory) throws IOException {
    kMeans = new KMeansWorkload(directory, simulator.createRandom());
  }

  @Test
  void anAcceptedJobAndItsSuccessorRunOnTheWorkersThatReturn() {
    startCluster(4, 1L << 32);
    long datasetBytes = importDataset(workload.createSpec());
    cluster.listWorkers().forEach(worker -> worker.getProcess().setSlowdown(100));
    JobSpec spec = workload.createSpec().clearInput().setDatasetName("stored").build();
    List<String> jobIds = List.of(submitJob(spec.toBuilder()), submitJob(spec.toBuilder()));

    restartWorkers(3, datasetBytes * 100 / 92 / 4);

    jobIds.forEach(this::assertCompletesCorrectly);
  }

  @Test
  void aSmallDeadWorkerDoesNotGetAJobRefused() {
    startCluster(4, 1);
    restartWorkers(3, 1L << 32);
    simulator.runFor(Duration.ofSeconds(11));
    cluster.listWorkers().forEach(worker -> worker.getProcess().setSlowdown(100));

    assertThat(awaitEnd(submitJob(kMeans.createSpec())).getState())
        .isEqualTo(JobState.JOB_STATE_COMPLETE);
  }

  @Test
  void aJobOnADatasetIsNotAcceptedBeforeItsModelFits() {
    startCluster(2, 1L << 32);
    restartWorkers(2, importDataset(kMeans.createSpec()) / 2 + 1);
    simulator.runFor(Duration.ofSeconds(3));
    cluster.listWorkers().forEach(worker -> worker.getProcess().setSlowdown(100));

    JobView job = awaitEnd(submitJob(kMeans.createSpec().clearInput().setDatasetName("stored")));

    assertThat(job.getAccepted()).isFalse();
    assertThat(job.getFailure().getKind()).isEqualTo(FailureKind.FAILURE_KIND_REFUSED);
  }

  @Test
  void aGraphThatLeavesNoRoomForALostMachineIsRefused() {
    startCluster(4, 1L << 32);
    restartWorkers(4, importDataset(workload.createSpec()) * 100 / 80 / 4);
    simulator.runFor(Duration.ofSeconds(3));

    assertThat(awaitEnd(submitJob(workload.createSpec())).getFailure().getKind())
        .isEqualTo(FailureKind.FAILURE_KIND_REFUSED);
  }
}
