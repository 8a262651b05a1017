package io.stagger.testing.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.stagger.coordinator.proto.JobView;
import io.stagger.testing.simulator.SimulatedCluster.WorkerSlot;
import io.stagger.transport.grid.UnitSlots;
import io.stagger.transport.proto.JobSpec;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Both holders of a unit get a notice, which costs neither an attempt nor any totals. */
class GraphNoticeScenarioTest extends EphemeralScenario {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void bothHoldersOfAUnitHandOver(boolean isSimultaneous, @TempDir Path directory)
      throws IOException {
    workload = new PageRankWorkload(directory, simulator.createRandom(), 2_000);
    startPools(4, 12, 2);
    importDataset(workload.createSpec().putTuning("split-bytes", "4000"));
    JobSpec.Builder spec = createStoredSpec(workload).putTuning("group-size", "6");
    JobView undisturbed = awaitEnd(submitJob(spec.clone()));
    cluster.listWorkers().forEach(worker -> worker.setComputeSlowdown(100));
    String jobId = submitJob(spec);
    runUntil(() -> getJob(jobId).getSummary().getRounds() > 0);

    UnitSlots units = getLastStage(jobId).getUnitSlots();
    requestStop(jobId, units.homes()[0]);
    if (!isSimultaneous) {
      awaitVacancy(jobId, units.homes()[0]);
    }
    requestStop(jobId, units.standbys()[0]);
    awaitVacancy(jobId, units.homes()[0]);
    awaitVacancy(jobId, units.standbys()[0]);
    cluster.listWorkers().forEach(worker -> worker.setComputeSlowdown(1));

    JobView job = awaitEnd(jobId);
    assertThat(job.getStages(0).getAttemptCount()).isEqualTo(1);
    // Moved units have their own sections, so the one exchange is a little larger.
    assertThat(getCertificateBytes(job)).isLessThan(1.5 * getCertificateBytes(undisturbed));
    workload.checkFinalResult(client.readRound(jobId, false));
  }

  private static double getCertificateBytes(JobView job) {
    return job.getSummary().getMetricsOrThrow("certificateBytes");
  }

  private void requestStop(String jobId, int slot) {
    int index = getLastStage(jobId).getSlots().getWorker(slot).getPort();
    WorkerSlot worker = cluster.listWorkers().get(index);
    worker.requestStop();
  }

  private void awaitVacancy(String jobId, int slot) {
    runUntil(() -> {
      assertThat(getLastStage(jobId).isRunning()).as("the first attempt is running").isTrue();
      return !getLastStage(jobId).getSlots().isLive(slot);
    });
  }
}
