package io.stagger.testing.promises;

import io.stagger.api.ErrorCode;
import io.stagger.cli.launcher.Node;
import io.stagger.client.JobInput;
import io.stagger.client.model.ErrorDetail;
import io.stagger.client.model.JobStatus;
import io.stagger.client.model.Sync;
import io.stagger.formats.location.InputManifest;
import io.stagger.testing.process.Polling;
import io.stagger.testing.process.ProcessCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;

/** The nightly inputs as shards on the workers' own disks, each with a manifest. */
record LocalShards(ProcessCluster cluster, InputCatalog inputs) {
  /** Gives the files to {@code workers} in turn. */
  void distributeFiles(List<Node> workers) throws IOException {
    for (Workload workload : Workload.NIGHTLY) {
      inputs.getInput(workload);
      List<Path> files =
          WorkloadInput.listFiles(inputs.getDirectory(workload)).stream()
              .map(file -> Path.of(file.name()))
              .toList();
      for (int index = 0; index < workers.size(); index++) {
        Path directory = Files.createDirectories(getDirectory(workers.get(index), workload));
        Files.write(
            directory.resolve(InputManifest.FILE_NAME),
            files.stream().map(file -> file.getFileName().toString()).toList());
        for (int file = index; file < files.size(); file += workers.size()) {
          Files.copy(
              files.get(file),
              directory.resolve(files.get(file).getFileName()),
              StandardCopyOption.REPLACE_EXISTING);
        }
      }
    }
  }

  /** Lists the workloads of which {@code worker} has a shard. */
  List<Workload> listWorkloads(Node worker) {
    return Workload.NIGHTLY.stream()
        .filter(workload ->
            WorkloadInput.listFiles(inputs.getDirectory(workload)).stream()
                .map(file -> Path.of(file.name()).getFileName())
                .anyMatch(name -> Files.exists(getDirectory(worker, workload).resolve(name))))
        .toList();
  }

  JobInput getJobInput(Workload workload) {
    return JobInput.of(cluster.getLocalMountPoint().resolve(workload.name()).toString());
  }

  /**
   * Loses the first worker for good. Jobs must run on its restored shards, and fail without them.
   */
  void checkLostMachine(Recorder recorder) throws Exception {
    Node lost = cluster.getWorkers().getFirst();
    List<Node> survivors = cluster.getWorkers().stream().skip(1).toList();
    cluster.killNodes(List.of(lost));
    Polling.waitUntil(
        lost.id() + " is down",
        ProcessCluster.RECOVERY_TIMEOUT,
        () -> cluster.getClient().getCluster().workers(),
        workers ->
            workers.stream()
                .anyMatch(
                    worker -> worker.id().equals(lost.id()) && worker.state().equals("DOWN")));
    cluster.getClient().removeWorker(lost.id());
    for (Workload workload : Workload.NIGHTLY) {
      requireRefusal(recorder, workload);
      for (Node worker : survivors) {
        Files.delete(getDirectory(worker, workload).resolve(InputManifest.FILE_NAME));
      }
      requireRefusal(recorder, workload);
    }
    distributeFiles(survivors);
    for (Workload workload : Workload.NIGHTLY) {
      Event.Call call =
          recorder.submitJob(
              new JobPlan("restored-" + workload, workload, Sync.PARTIAL, JobPlan.Source.SHARDS));
      if (!call.showsAcceptance()) {
        recorder.getHistory().appendFailure("a job on restored shards was not accepted: " + call);
      }
    }
  }

  private void requireRefusal(Recorder recorder, Workload workload) {
    JobStatus job =
        cluster
            .getClient()
            .runJob(
                inputs.getInput(workload).createRequest().setInput(getJobInput(workload)), _ -> {});
    ErrorDetail error = job.error();
    if (error == null
        || error.code() != ErrorCode.INVALID_INPUT
        || !error.message().contains("--file-count")) {
      recorder.getHistory().appendFailure("a job without a shard ended as " + job);
    }
  }

  private Path getDirectory(Node worker, Workload workload) {
    return cluster.getLocalDisk(worker).resolve(workload.name());
  }
}
