package io.stagger.testing.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.stagger.coordinator.core.ClusterService;
import io.stagger.transport.Peer;
import io.stagger.transport.proto.BlockRef;
import io.stagger.transport.proto.FailureKind;
import io.stagger.transport.proto.JobSpec;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PartialCutScenarioTest extends CoordinatorScenario {
  private final List<String> stepDownHosts = new ArrayList<>();

  @Test
  void importCompletesAlthoughTwoWorkersCannotReachEachOther() {
    startCluster(4, 1L << 32);
    cutLink("host-0", "host-1");

    assertCompletesCorrectly(submitJob(workload.createSpec().setDeadlineMillis(60_000)));
  }

  @Test
  void importCompletesAlthoughTwoHostsWithManyWorkersCannotReachEachOther() {
    startCluster(32, 4, 1L << 32);
    cutLink("host-0", "host-1");

    assertCompletesCorrectly(submitJob(workload.createSpec().setDeadlineMillis(60_000)));
  }

  @Test
  void iterationCompletesAlthoughTwoWorkersCannotReachEachOther(@TempDir Path directory)
      throws IOException {
    startCluster(4, 1L << 32);
    var kMeans = new KMeansWorkload(directory, simulator.createRandom());
    importDataset(kMeans.createSpec());
    cutLink("host-0", "host-1");

    long leaseId = client.call(ClusterService::openUpload);
    BlockRef centroids =
        client.call(service -> service.uploadBlock(leaseId, kMeans.encodeInitialCentroids()));

    String jobId =
        submitJob(
            kMeans
                .createSpec()
                .putAttachments("init", centroids)
                .clearInput()
                .setDatasetName("stored")
                .setDeadlineMillis(60_000));

    assertThat(awaitEnd(jobId).hasFailure()).isFalse();
    kMeans.checkFinalResult(client.readRound(jobId, false));
  }

  @Test
  void jobThatNeedsBothWorkersNamesTheLinkAndContinuesOnceItHeals() {
    startCluster(2, 1L << 32);
    cutLink("host-0", "host-1");
    String jobId = submitJob(workload.createSpec());
    simulator.runFor(Duration.ofMinutes(1));

    assertThat(client.call(service -> service.awaitJob(jobId, Duration.ZERO)).getWaitReason())
        .containsPattern("worker worker-. cannot reach worker worker-.");

    cluster.getNetwork().healLinks();
    assertCompletesCorrectly(jobId);
  }

  @Test
  void invisibleInputIsReportedAfterALinkHasHealed(@TempDir Path directory) {
    startCluster(4, 1L << 32);
    cutLink("host-0", "host-1");
    assertCompletesCorrectly(submitJob(workload.createSpec()));
    cluster.getNetwork().healLinks();
    JobSpec.Builder spec = workload.createSpec().setDeadlineMillis(20_000);
    spec.getInputBuilder().setLocation(directory.resolve("absent.tsv").toString());

    assertThat(awaitEnd(submitJob(spec)).getFailure().getKind())
        .isEqualTo(FailureKind.FAILURE_KIND_PATH_NOT_VISIBLE);
  }

  @Test
  void leaderThatIsCutOffFromTheWorkersStepsDown() {
    String leaderHost = startWatchedCluster();
    cluster.listWorkers().forEach(worker -> cutLink(leaderHost, worker.getHost()));

    simulator.runFor(Duration.ofSeconds(15));

    assertThat(stepDownHosts).containsExactly(leaderHost);
  }

  @Test
  void leaderStaysWhileTheWorkersAreDownOrOnlyOneIsCutOff() {
    String leaderHost = startWatchedCluster();
    cutLink(leaderHost, "host-0");
    simulator.runFor(Duration.ofMinutes(1));
    cluster.listWorkers().forEach(SimulatedCluster.WorkerSlot::losePower);
    simulator.runFor(Duration.ofMinutes(1));

    assertThat(stepDownHosts).isEmpty();
  }

  /** Returns the leader's host. */
  private String startWatchedCluster() {
    startCluster(3, 1L << 32);
    for (var slot : cluster.listCoordinators()) {
      slot.getCoordinator()
          .watchIsolation(
              cluster.listCoordinators().stream()
                  .filter(other -> !other.equals(slot))
                  .map(other -> new Peer(other.getHost(), 0, Peer.ANY_INCARNATION))
                  .toList(),
              () -> stepDownHosts.add(slot.getHost()));
    }
    return cluster.findLeader().getHost();
  }

  private void cutLink(String firstHost, String secondHost) {
    cluster.getNetwork().cutLink(firstHost, secondHost);
    cluster.getNetwork().cutLink(secondHost, firstHost);
  }
}
