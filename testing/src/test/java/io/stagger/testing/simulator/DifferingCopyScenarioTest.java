package io.stagger.testing.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stagger.coordinator.core.ClusterService;
import io.stagger.storage.local.BlockFile;
import io.stagger.storage.local.BlockFormat;
import io.stagger.testing.disk.SimulatedDisk;
import io.stagger.transport.proto.BlockId;
import io.stagger.transport.proto.BlockRef;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Intact block files whose id the manifest gives to other content. */
class DifferingCopyScenarioTest extends CoordinatorScenario {
  private static final MemorySegment OTHER_CONTENT = MemorySegment.ofArray(new byte[10]);

  @BeforeEach
  void storeDataset() {
    startCluster(2, 1L << 32);
    importDataset(workload.createSpec());
  }

  @Test
  void jobCompletesFromTheMatchingCopy() throws IOException {
    for (BlockId id : List.copyOf(cluster.findLeader().getState().getBlocks().listBlocks())) {
      replaceCopy(cluster.listWorkers().getFirst(), id);
    }
    simulator.runFor(Duration.ofSeconds(15));

    assertCompletesCorrectly(submitOnDataset());
  }

  @Test
  void jobFailsAndNamesABlockWithoutAMatchingCopy() throws IOException {
    deleteInput(workload);
    BlockId id = cluster.findLeader().getState().getBlocks().listBlocks().iterator().next();
    for (var worker : cluster.listWorkers()) {
      replaceCopy(worker, id);
    }
    simulator.runFor(Duration.ofSeconds(15));

    assertThat(awaitEnd(submitOnDataset()).getFailure().getMessage())
        .contains("every copy of block " + BlockFormat.formatId(id) + " is lost");
  }

  @Test
  void jobImportsTheInputAgainForABlockWithoutAMatchingCopy() throws IOException {
    BlockId id = cluster.findLeader().getState().getBlocks().listBlocks().iterator().next();
    for (var worker : cluster.listWorkers()) {
      replaceCopy(worker, id);
    }
    simulator.runFor(Duration.ofSeconds(15));

    assertCompletesCorrectly(submitOnDataset());
  }

  @Test
  void alteredHandleIsInvalidInput() {
    long leaseId = client.call(ClusterService::openUpload);
    BlockRef block = client.call(service -> service.uploadBlock(leaseId, OTHER_CONTENT));
    var spec = workload.createSpec().putAttachments("jar", block.toBuilder().setCrc32C(1).build());

    assertThatThrownBy(() -> submitJob(spec)).hasMessageContaining("another length or checksum");
  }

  private String submitOnDataset() {
    return submitJob(workload.createSpec().clearInput().setDatasetName("stored"));
  }

  private static void replaceCopy(SimulatedCluster.WorkerSlot worker, BlockId id)
      throws IOException {
    worker.losePower();
    SimulatedDisk disk = worker.getDisk().copy();
    String name =
        disk.listFiles().stream()
            .filter(file -> file.startsWith(BlockFormat.formatId(id) + "."))
            .findAny()
            .orElseThrow();
    disk.deleteFile(name);
    new BlockFile(disk, name, BlockFormat.describeBlock(id, OTHER_CONTENT))
        .writeContent(0, List.of(OTHER_CONTENT));
    disk.syncDirectory();
    worker.replaceDisk(disk);
    worker.startIfStopped();
  }
}
