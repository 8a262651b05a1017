package io.stagger.testing.process;

import static org.assertj.core.api.Assertions.assertThat;

import io.stagger.api.ErrorCode;
import io.stagger.cli.launcher.Node;
import io.stagger.client.model.JobState;
import io.stagger.client.model.Sync;
import io.stagger.testing.promises.Event;
import io.stagger.testing.promises.JobPlan;
import io.stagger.testing.promises.Workload;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;

class OutageTest extends ClusterFixture {
  OutageTest() {
    super(3);
  }

  @Test
  void coordinatorVotesAfterPauseOfMoreThanOneMinute() throws Exception {
    Node paused = cluster.findLeader();
    JobPlan plan = createPlan(Workload.KMEANS_INIT);
    String jobId;
    try (var _ = cluster.pauseNodes(List.of(paused))) {
      Instant pauseEnd = Instant.now().plusSeconds(65);
      jobId = runJob(plan);
      Thread.sleep(Duration.between(Instant.now(), pauseEnd));
    }
    cluster.waitUntilHealthy();
    // The remaining majority includes the coordinator that was paused.
    Node leader = cluster.findLeader();
    cluster.killNodes(
        List.of(
            leader.equals(paused) ? cluster.listNodesExcept(List.of(paused)).getFirst() : leader));

    assertThat(runJob(plan)).isEqualTo(jobId);
    runJob(createPlan(Workload.PAGERANK_WEB));
    assertPromisesHold();
  }

  @Test
  void acceptedJobCompletesAfterClusterRestartWithLateWorkers() throws Exception {
    recorder.importDatasets(Workload.NIGHTLY);
    var plan = new JobPlan("outage", Workload.KMEANS_SEEDED, Sync.PARTIAL, JobPlan.Source.DATASET);
    Future<WorkerDebugger.Call> breakpoint =
        debugger.stopAtCall(
            call -> {
              // No other worker can commit while this condition runs.
              cluster.killNodes(cluster.getWorkers());
              return true;
            },
            "commit");
    Event.Job submitted = recorder.submitJob(plan).job();
    assertThat(submitted.accepted()).as("%s", submitted).isTrue();
    String jobId = submitted.id();
    breakpoint.get().resumeThread();
    cluster.killNodes(cluster.getCoordinators()).close();
    cluster.findLeader();

    var job = cluster.getClient().getJob(jobId);
    assertThat(job.state()).as("%s", job).isIn(JobState.QUEUED, JobState.RUNNING);
    cluster.startNodes(cluster.getWorkers());
    assertThat(runJob(plan)).isEqualTo(jobId);
    assertPromisesHold();
  }

  @Test
  void resultSurvivesLossOfEachDiskInTurnButNotOfAllAtOnce() throws Exception {
    JobPlan plan = createPlan(Workload.PAGERANK_WEB);
    String jobId = runJob(plan);
    for (Node node : cluster.listNodes().reversed()) {
      replaceDisks(List.of(node));
      assertThat(runJob(plan)).isEqualTo(jobId);
      cluster.waitUntilHealthy();
    }
    assertPromisesHold();

    replaceDisks(cluster.getWorkers());
    Event.Call read =
        Polling.waitUntil(
            "the loss is reported",
            ProcessCluster.RECOVERY_TIMEOUT,
            () -> recorder.readResult(plan, jobId),
            call -> call.error() == null || call.error().code() == ErrorCode.DATA_LOST);
    assertThat(read.output()).isNull();
    assertThat(read.error().message()).containsPattern("block \\S*\\d");
    cluster.getClient().listJobs().forEach(job -> cluster.getClient().deleteJob(job.id()));
    cluster
        .getClient()
        .listDatasets()
        .forEach(dataset -> cluster.getClient().deleteDataset(dataset.name()));
  }

  private void replaceDisks(List<Node> nodes) throws Exception {
    try (var _ = cluster.killNodes(nodes)) {
      for (Node node : nodes) {
        new NodeDisk(node).deleteFiles();
      }
    }
  }
}
