package io.stagger.testing.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.stagger.coordinator.core.ClusterService;
import io.stagger.coordinator.metadata.JobStage;
import io.stagger.coordinator.proto.JobRecord;
import io.stagger.coordinator.proto.JobView;
import io.stagger.formats.output.StagedOutput;
import io.stagger.testing.disk.SimulatedDisk;
import io.stagger.testing.simulator.SimulatedCluster.WorkerSlot;
import io.stagger.transport.proto.BlockRef;
import io.stagger.transport.proto.ExportSpec;
import io.stagger.transport.proto.InputSpec;
import io.stagger.transport.proto.JobSpec;
import io.stagger.transport.proto.Manifest;
import io.stagger.transport.proto.UploadedFile;
import io.stagger.transport.proto.WorkerInfo;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/** A cluster in which every holder of a block stops. */
abstract class RecomputeScenario extends ShortageScenario {
  static final int WORKER_COUNT = 8;

  void assertExportCompletes(String jobId, Path directory) {
    try (StagedOutput staged = StagedOutput.create(directory.resolve("output").toString(), false)) {
      assertThat(exportResult(jobId, staged.getStagingLocation()).getFailure().getMessage())
          .isEmpty();
    }
  }

  List<JobRecord> findRecomputation() {
    return cluster.findLeader().getState().getJobs().listJobs().stream()
        .filter(job -> !job.getRecomputedJobId().isEmpty())
        .toList();
  }

  JobView exportResult(String jobId, String location) {
    return awaitEnd(submitExport(jobId, location));
  }

  String submitExport(String jobId, String location) {
    return submitJob(
        JobSpec.newBuilder()
            .setExport(ExportSpec.newBuilder().setSourceJobId(jobId).setLocation(location)));
  }

  String startIteration(JobSpec.Builder spec) {
    startCluster(WORKER_COUNT, LARGE_MEMORY_BYTES);
    return awaitIteration(spec);
  }

  String awaitIteration(JobSpec.Builder spec) {
    setSlowdown(50);
    String jobId = submitJob(spec);
    runUntil(() -> getJob(jobId).getAccepted());
    assertThat(getLastStage(jobId).isFinished()).isFalse();
    return jobId;
  }

  void changeInput() throws IOException {
    Files.writeString(
        Path.of(workload.createSpec().getInput().getLocation()),
        "0 1\n",
        StandardOpenOption.APPEND);
  }

  /** The client uploads the file of {@code input}, which the workers can still see. */
  InputSpec uploadInput(InputSpec input) throws IOException {
    var content = MemorySegment.ofArray(Files.readAllBytes(Path.of(input.getLocation())));
    long leaseId = client.call(ClusterService::openUpload);
    BlockRef block = client.call(service -> service.uploadBlock(leaseId, content));
    return input.toBuilder()
        .addUploadedFiles(UploadedFile.newBuilder().setName(input.getLocation()).addBlocks(block))
        .build();
  }

  /** Gives every vertex the same value, which changes no rank as a teleport vector. */
  InputSpec writeUniformValues(Path file) throws IOException {
    Files.write(
        file,
        Files.readAllLines(Path.of(workload.createSpec().getInput().getLocation())).stream()
            .map(edge -> edge.split(" ", 2)[1] + " 1")
            .distinct()
            .toList());
    return InputSpec.newBuilder().setLocation(file.toString()).build();
  }

  void eraseAllDisks() {
    for (WorkerSlot worker : cluster.listWorkers()) {
      worker.losePower();
      worker.replaceDisk(new SimulatedDisk());
    }
    cluster.listWorkers().forEach(WorkerSlot::startIfStopped);
  }

  JobRecord getRecord(String jobId) {
    return cluster.findLeader().getState().getJobs().getJob(jobId);
  }

  Manifest getDataset(String jobId) {
    return new JobStage(getRecord(jobId), 0).getRecord().getResult();
  }

  /** Stops all holders of a block of {@code manifest}, but not all of the job's attachment. */
  List<WorkerSlot> stopHolders(Manifest manifest, String jobId, boolean returnsEmpty) {
    List<Set<String>> attachmentHosts = listHolderHosts(getRecord(jobId).getUploads());
    Set<String> hosts =
        listHolderHosts(manifest).stream()
            .filter(candidate -> attachmentHosts.stream().noneMatch(candidate::containsAll))
            .findFirst()
            .orElseThrow();
    List<WorkerSlot> holders =
        cluster.listWorkers().stream().filter(worker -> hosts.contains(worker.getHost())).toList();
    holders.forEach(WorkerSlot::losePower);
    if (returnsEmpty) {
      holders.forEach(holder -> holder.replaceDisk(new SimulatedDisk()));
      holders.forEach(WorkerSlot::startIfStopped);
    }
    return holders;
  }

  List<Set<String>> listHolderHosts(Manifest manifest) {
    return manifest.getEntriesList().stream()
        .map(entry ->
            cluster.findLeader().getState().getBlocks().listLiveHolders(entry.getBlock()).stream()
                .map(WorkerInfo::getHost)
                .collect(Collectors.toSet()))
        .toList();
  }
}
