package io.stagger.testing.simulator;

import io.stagger.coordinator.core.ClusterService;
import io.stagger.coordinator.metadata.JobStage;
import io.stagger.coordinator.proto.JobView;
import io.stagger.testing.disk.SimulatedDisk;
import io.stagger.testing.simulator.SimulatedCluster.WorkerSlot;
import io.stagger.transport.proto.BlockRef;
import io.stagger.transport.proto.JobSpec;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;

/** A simulated cluster with both workloads, for tests that take memory or disk away from a job. */
abstract class ShortageScenario extends CoordinatorScenario {
  static final long LARGE_MEMORY_BYTES = 1L << 32;
  static final long LARGE_DISK_BYTES = 1L << 40;

  KMeansWorkload kMeans;

  @BeforeEach
  void createPoints(@TempDir Path directory) throws IOException {
    kMeans = new KMeansWorkload(directory, simulator.createRandom(), false, 20_000);
  }

  static JobSpec.Builder createStoredSpec(Workload source) {
    return source.createSpec().clearInput().setDatasetName("stored");
  }

  JobSpec.Builder attachCentroids(JobSpec.Builder spec) {
    long leaseId = client.call(ClusterService::openUpload);
    BlockRef centroids =
        client.call(service -> service.uploadBlock(leaseId, kMeans.encodeInitialCentroids()));
    return spec.putAttachments("init", centroids);
  }

  JobView getJob(String jobId) {
    return client.call(service -> service.awaitJob(jobId, Duration.ZERO));
  }

  JobStage getLastStage(String jobId) {
    return JobStage.getLastStage(cluster.findLeader().getState().getJobs().getJob(jobId));
  }

  void setSlowdown(int factor) {
    cluster.listWorkers().forEach(worker -> worker.getProcess().setSlowdown(factor));
  }

  static void setFreeBytes(WorkerSlot worker, long freeBytes) {
    SimulatedDisk disk = worker.getDisk();
    disk.setCapacityBytes(LARGE_DISK_BYTES);
    disk.setCapacityBytes(LARGE_DISK_BYTES - disk.getFreeBytes() + freeBytes);
  }

  void restartWorker(WorkerSlot worker, long memoryBytes) {
    worker.losePower();
    worker.setMemoryBytes(memoryBytes);
    worker.startIfStopped();
  }

  void runUntil(BooleanSupplier condition) {
    while (!condition.getAsBoolean()) {
      client.sleep(Duration.ofMillis(5), () -> "a condition of the scenario");
    }
  }
}
