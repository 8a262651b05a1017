package io.stagger.testing.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.stagger.coordinator.core.CoordinatorSettings;
import io.stagger.coordinator.metadata.ClusterState;
import io.stagger.coordinator.proto.JobState;
import io.stagger.coordinator.proto.JobView;
import io.stagger.coordinator.proto.LogEntry;
import io.stagger.testing.simulator.SimulatedCluster.NodeSlot;
import io.stagger.testing.simulator.SimulatedCluster.WorkerSlot;
import io.stagger.transport.proto.JobSpec;
import io.stagger.transport.proto.WorkerInfo;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;

/** Hosts with one worker each, in failure domains between which a test cuts the links. */
abstract class CutScenario extends ShortageScenario {
  /** The workers of each failure domain. */
  final List<List<WorkerSlot>> domains = new ArrayList<>();

  final List<LogEntry> committedEntries = new ArrayList<>();

  @BeforeEach
  void createGraph(@TempDir Path directory) throws IOException {
    workload = new PageRankWorkload(directory, simulator.createRandom(), 2_000);
  }

  void startDomains(int... workerCounts) {
    cluster =
        new SimulatedCluster(
            simulator,
            _ -> new SimulatedCluster.Shape(CoordinatorSettings.DEFAULT, 1, 0, LARGE_MEMORY_BYTES),
            entry -> committedEntries.add(LogInvariants.parseEntry(entry)));
    client = new SimulatedClient(simulator, cluster);
    cluster.setThreadCount(1);
    cluster.listCoordinators().forEach(NodeSlot::startIfStopped);
    Arrays.stream(workerCounts).forEach(this::addDomain);
    simulator.runFor(Duration.ofSeconds(3));
  }

  List<WorkerSlot> addDomain(int workerCount) {
    List<WorkerSlot> domain = new ArrayList<>();
    while (domain.size() < workerCount) {
      int index = cluster.listWorkers().size();
      WorkerSlot worker = cluster.new WorkerSlot("host-" + index, index);
      worker.setFailureDomain("rack-" + domains.size());
      worker.startIfStopped();
      cluster.listWorkers().add(worker);
      domain.add(worker);
    }
    domains.add(domain);
    return domain;
  }

  void cutOneWay(List<? extends NodeSlot> sources, List<? extends NodeSlot> targets) {
    for (NodeSlot source : sources) {
      targets.forEach(target -> cluster.getNetwork().cutLink(source.getHost(), target.getHost()));
    }
  }

  void cutBothWays(List<? extends NodeSlot> first, List<? extends NodeSlot> second) {
    cutOneWay(first, second);
    cutOneWay(second, first);
  }

  void cutFirstDomains() {
    cutBothWays(domains.get(0), domains.get(1));
  }

  /** Small groups give a few workers the sparse links of a large cluster. */
  JobSpec.Builder createSpec(Workload source) {
    JobSpec.Builder spec = source.createSpec().putTuning("split-bytes", "4000");
    return source instanceof KMeansWorkload
        ? attachCentroids(spec)
        : spec.putTuning("group-size", "4");
  }

  void setComputeSlowdown(int factor) {
    cluster.listWorkers().forEach(worker -> worker.setComputeSlowdown(factor));
  }

  /** Returns the id of a job that has completed two rounds, and is slowed down by 100. */
  String startIteration(JobSpec.Builder spec) {
    setComputeSlowdown(100);
    String jobId = submitJob(spec);
    runUntil(() -> getJob(jobId).getAccepted() && getJob(jobId).getSummary().getRounds() >= 2);
    assertThat(getLastStage(jobId).isRunning()).isTrue();
    return jobId;
  }

  JobView assertCompletesWithin(Duration limit, String jobId) {
    long endNanos = simulator.nanoTime() + limit.toNanos();
    while (simulator.nanoTime() < endNanos && getJob(jobId).getEndMillis() == 0) {
      simulator.runFor(Duration.ofMillis(100));
    }
    JobView job = getJob(jobId);
    assertThat(job.getState()).as("%s", job).isEqualTo(JobState.JOB_STATE_COMPLETE);
    return job;
  }

  ClusterState getState() {
    return cluster.findLeader().getState();
  }

  /** Lists the workers that some attempt has lost although they were up. */
  List<WorkerSlot> listRemovedWorkers() {
    return committedEntries.stream()
        .flatMap(entry -> entry.getRemoveMembers().getIncarnationsList().stream())
        .distinct()
        .map(incarnation ->
            getWorker(getState().getWorkers().findIncarnation(incarnation).getInfo()))
        .toList();
  }

  WorkerSlot getWorker(WorkerInfo worker) {
    return cluster.listWorkers().get(worker.getPort());
  }
}
