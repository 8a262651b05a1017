package io.stagger.testing.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.stagger.coordinator.metadata.BlockTable;
import io.stagger.coordinator.proto.JobState;
import io.stagger.testing.simulator.SimulatedCluster.NodeSlot;
import io.stagger.testing.simulator.SimulatedCluster.WorkerSlot;
import io.stagger.transport.proto.BlockId;
import io.stagger.transport.proto.ExportSpec;
import io.stagger.transport.proto.InputSpec;
import io.stagger.transport.proto.JobSpec;
import io.stagger.transport.proto.WorkerInfo;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The cluster forgets ephemeral workers that stay down. */
class WorkerExpiryScenarioTest extends EphemeralScenario {
  private static final Duration EXPIRY_TIME = Duration.ofSeconds(140);

  @Test
  void onlyAnEphemeralWorkerExpiresAndItCanReturn() {
    startPools(4, 4, 2);
    WorkerSlot permanent = cluster.listWorkers().get(1);
    permanent.setEphemeral(false);
    restartWorker(permanent, LARGE_MEMORY_BYTES);
    simulator.runFor(Duration.ofSeconds(5));

    cluster.listWorkers().subList(0, 2).forEach(NodeSlot::losePower);
    simulator.runFor(EXPIRY_TIME);
    assertThat(listWorkerIds()).containsExactly("worker-1", "worker-2", "worker-3");

    cluster.listWorkers().getFirst().startIfStopped();
    simulator.runFor(Duration.ofSeconds(5));
    assertThat(getState().getWorkers().listSchedulable()).hasSize(3);
  }

  @Test
  void theLastCopiesExpireLateAndCountAgainWhenTheyReturn() {
    startPools(4, 4, 2);
    importDatasets(3);
    List<WorkerSlot> holders = cluster.listWorkers().subList(0, 2);

    holders.forEach(NodeSlot::losePower);
    simulator.runFor(Duration.ofMinutes(14));
    assertThat(listWorkerIds()).hasSize(4);
    simulator.runFor(Duration.ofMinutes(2));
    assertThat(listWorkerIds()).hasSize(2);
    BlockTable blocks = getState().getBlocks();
    assertThat(blocks.listBlocks()).anyMatch(blocks::isLost);

    holders.getFirst().startIfStopped();
    simulator.runFor(Duration.ofSeconds(40));
    assertCopyCount(2);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theLastCopiesOfAnAcceptedJobStayUntilTheyReturnOrAreRemoved(boolean returns) {
    startPools(4, 4, 2);
    importDataset(workload.createSpec());
    deleteInput(workload);
    setSlowdown(500);
    String jobId = submitJob(createStoredSpec(workload));
    BlockId block =
        BlockTable.listBlockIds(getState().getDataset("stored").getManifest()).getFirst();
    List<WorkerInfo> holders = stopHolders(block);
    setSlowdown(1);

    simulator.runFor(Duration.ofMinutes(17));
    assertThat(getJob(jobId).getFailure().getMessage()).isEmpty();
    assertThat(getJob(jobId).getWaitReason()).contains("only on workers that do not answer");

    if (returns) {
      cluster.listWorkers().forEach(NodeSlot::startIfStopped);
    } else {
      holders.forEach(info -> client.call(service -> service.removeWorker(info.getNodeId())));
    }
    simulator.runUntil(() -> getState().getJobs().listActiveJobs().isEmpty(), EXPIRY_TIME);
    assertThat(getJob(jobId).getState())
        .isEqualTo(returns ? JobState.JOB_STATE_COMPLETE : JobState.JOB_STATE_FAILED);
  }

  @Test
  void anExportKeepsNoHolderFromExpiring(@TempDir Path directory) {
    startPools(5, 5, 2);
    String jobId = submitJob(workload.createSpec());
    awaitEnd(jobId);
    BlockId block = BlockTable.listBlockIds(client.readRound(jobId, false).manifest()).getFirst();
    stopHolders(block);
    simulator.runFor(Duration.ofSeconds(15));
    var export = ExportSpec.newBuilder().setSourceJobId(jobId).setLocation(directory.toString());
    String exportId = submitJob(JobSpec.newBuilder().setExport(export));

    simulator.runFor(Duration.ofMinutes(17));

    assertThat(getJob(exportId).getFailure().getMessage()).contains("every copy of block");
    cluster.listWorkers().forEach(NodeSlot::startIfStopped);
    simulator.runFor(Duration.ofSeconds(5));
    workload.checkFinalResult(client.readRound(jobId, false));
  }

  @Test
  void anOutageOfTheOtherPoolOnlyPausesTheDowntime() {
    startPools(2, 3, 2);
    WorkerSlot otherPool = cluster.listWorkers().get(1);
    cluster.listWorkers().getLast().losePower();

    for (int outage = 0; outage < 3; outage++) {
      simulator.runFor(Duration.ofSeconds(60));
      otherPool.losePower();
      simulator.runFor(Duration.ofSeconds(15));
      otherPool.startIfStopped();
    }

    assertThat(listWorkerIds()).containsExactly("worker-0", "worker-1");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRestoreAwaitsNoExpiredWorker(boolean expiresFirst) {
    startPools(4, 4, 2);
    if (!expiresFirst) {
      restoreMetadata(cluster.listWorkers());
    }
    awaitEnd(submitJob(workload.createSpec()));
    cluster.listWorkers().get(2).losePower();
    simulator.runFor(Duration.ofSeconds(20));
    cluster.listWorkers().get(3).losePower();
    simulator.runFor(EXPIRY_TIME);
    assertThat(listWorkerIds()).containsExactly("worker-0", "worker-1");

    if (expiresFirst) {
      restoreMetadata(cluster.listWorkers().subList(0, 2));
    }
    returnWorker(2);

    assertThat(getState().getRestore().listUnreportedNames()).isEmpty();
  }

  private List<WorkerInfo> stopHolders(BlockId block) {
    List<WorkerInfo> holders = getState().getBlocks().listLiveHolders(block);
    cluster.listWorkers().stream()
        .filter(
            worker -> holders.stream().anyMatch(info -> info.getHost().equals(worker.getHost())))
        .forEach(NodeSlot::losePower);
    return holders;
  }

  private void restoreMetadata(List<WorkerSlot> startingWorkers) {
    var backup = cluster.getConsensus().takeBackup();
    cluster.listNodes().forEach(NodeSlot::losePower);
    simulator.runFor(Duration.ofSeconds(2));
    cluster.getConsensus().declareRestore(backup);
    cluster.listCoordinators().forEach(NodeSlot::startIfStopped);
    startingWorkers.forEach(NodeSlot::startIfStopped);
    simulator.runFor(Duration.ofSeconds(15));
  }

  @Test
  void noWorkerExpiresWhileAllAreDown() {
    startPools(3, 3, 2);

    cluster.listWorkers().forEach(NodeSlot::losePower);
    simulator.runFor(Duration.ofMinutes(20));

    assertThat(listWorkerIds()).hasSize(3);
  }

  @Test
  void noWorkerExpiresBeforeItHasReportedAfterARestore() {
    startPools(3, 3, 2);

    restoreMetadata(cluster.listWorkers().subList(0, 2));
    simulator.runFor(EXPIRY_TIME);

    assertThat(getState().getRestore().listUnreportedNames()).containsExactly("worker-2");
  }

  @Test
  void noJobCompletesWithoutTheShardsOfExpiredHosts(@TempDir Path root) throws IOException {
    startPools(4, 4, 2);
    var disks = new MachineLocalDirectory(root, cluster);
    for (int host = 0; host < 4; host++) {
      Files.writeString(disks.mountHost("host-" + host).resolve("part-" + host), "1\t2\n");
    }
    var input = InputSpec.newBuilder().setLocation(disks.getPath().toString());
    JobSpec spec = workload.createSpec().setInput(input.putOptions("file-count", "any")).build();
    simulator.runFor(Duration.ofSeconds(2));

    cluster.listWorkers().subList(2, 4).forEach(NodeSlot::losePower);
    simulator.runFor(EXPIRY_TIME);

    assertThat(listWorkerIds()).containsExactly("expired-hosts", "worker-0", "worker-1");
    assertThat(findFailure(spec)).contains("shards may be missing", "expired-hosts");
    assertCompletesCorrectly(submitJob(workload.createSpec()));

    returnWorker(2);
    assertThat(findFailure(spec)).contains("expired-hosts");
    returnWorker(3);
    assertThat(findFailure(spec)).isEmpty();
    assertThat(listWorkerIds()).hasSize(4);

    cluster.listWorkers().getLast().losePower();
    simulator.runFor(EXPIRY_TIME);
    client.call(service -> service.removeWorker("expired-hosts"));
    assertThat(findFailure(spec)).contains("was removed", "--file-count N");
    assertThat(findFailure(spec.toBuilder().setInput(input.putOptions("file-count", "3")).build()))
        .isEmpty();
  }

  private void returnWorker(int index) {
    cluster.listWorkers().get(index).startIfStopped();
    simulator.runFor(Duration.ofSeconds(5));
  }

  private String findFailure(JobSpec spec) {
    return awaitEnd(submitJob(spec.toBuilder())).getFailure().getMessage();
  }
}
