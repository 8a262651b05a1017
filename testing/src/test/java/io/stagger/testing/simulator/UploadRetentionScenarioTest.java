package io.stagger.testing.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.stagger.coordinator.core.ClusterService;
import io.stagger.coordinator.metadata.BlockTable;
import io.stagger.coordinator.proto.JobRecord;
import io.stagger.storage.local.BlockFormat;
import io.stagger.testing.simulator.SimulatedCluster.WorkerSlot;
import io.stagger.transport.proto.BlockRef;
import io.stagger.transport.proto.InputSpec;
import io.stagger.transport.proto.JobSpec;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.function.Predicate;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A job needs an uploaded file only until the stage that reads it has finished. */
class UploadRetentionScenarioTest extends CoordinatorScenario {
  @BeforeEach
  void startWorkers() {
    startCluster(4, 1L << 32);
  }

  @Test
  void anAcceptedJobCompletesAfterEveryCopyOfItsUploadIsLost() throws IOException {
    JobSpec.Builder spec = workload.createSpec();
    BlockRef edges = uploadInput(spec.getInputBuilder());
    String jobId = submitJob(spec);
    runUntil(jobId, JobRecord::getAccepted);

    cluster.listWorkers().forEach(WorkerSlot::losePower);
    for (WorkerSlot worker : cluster.listWorkers()) {
      worker.getDisk().listFiles().stream()
          .filter(name -> name.startsWith(BlockFormat.formatId(edges.getId())))
          .forEach(worker.getDisk()::loseFile);
      worker.startIfStopped();
    }

    assertCompletesCorrectly(jobId);
  }

  @Test
  void eachStageReleasesTheUploadsThatNoLaterStageReads(@TempDir Path directory)
      throws IOException {
    JobSpec.Builder spec = workload.createSpec();
    uploadInput(spec.getInputBuilder());
    Path ranksFile = Files.writeString(directory.resolve("ranks.txt"), "0 0.5\n1 0.5\n");
    InputSpec.Builder warmStart = InputSpec.newBuilder().setLocation(ranksFile.toString());
    BlockRef ranks = uploadInput(warmStart);
    String jobId = submitJob(spec.putVertexValues("warm-start", warmStart.build()));

    JobRecord imported = runUntil(jobId, job -> job.getStages(0).hasResult());
    assertThat(BlockTable.listBlockIds(imported.getUploads())).containsExactly(ranks.getId());

    JobRecord joined = runUntil(jobId, job -> job.getStages(1).hasResult());
    assertThat(joined.getUploads().getEntriesList()).isEmpty();
    assertCompletesCorrectly(jobId);
  }

  private BlockRef uploadInput(InputSpec.Builder input) throws IOException {
    var content = MemorySegment.ofArray(Files.readAllBytes(Path.of(input.getLocation())));
    long leaseId = client.call(ClusterService::openUpload);
    BlockRef block = client.call(service -> service.uploadBlock(leaseId, content));
    input.addUploadedFilesBuilder().setName(input.getLocation()).addBlocks(block);
    return block;
  }

  private JobRecord runUntil(String jobId, Predicate<JobRecord> condition) {
    var jobs = cluster.findLeader().getState().getJobs();
    simulator.runUntil(() -> condition.test(jobs.getJob(jobId)), Duration.ofMinutes(1));
    return jobs.getJob(jobId);
  }
}
