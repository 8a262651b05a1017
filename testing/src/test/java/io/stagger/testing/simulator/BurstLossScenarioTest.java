package io.stagger.testing.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.stagger.coordinator.metadata.BlockTable;
import io.stagger.testing.disk.SimulatedDisk;
import io.stagger.testing.simulator.SimulatedCluster.WorkerSlot;
import io.stagger.transport.proto.BlockId;
import io.stagger.transport.proto.WorkerInfo;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** With three copies, two disks are lost at once, and the input of the dataset is deleted. */
class BurstLossScenarioTest extends EphemeralScenario {
  @Test
  void aJobSurvivesTwoLostDisksAfterTheThirdCopy() {
    assertJobSurvivesLossAfter(Duration.ofSeconds(10));
  }

  @Test
  @ExpectedToFail("A commit waits for two copies, and repair adds the third later.")
  void aJobSurvivesTwoLostDisksBeforeTheThirdCopy() {
    assertJobSurvivesLossAfter(Duration.ZERO);
  }

  private void assertJobSurvivesLossAfter(Duration delay) {
    startPools(4, 4, 3);
    importDataset(workload.createSpec());
    deleteInput(workload);
    simulator.runFor(delay);
    setSlowdown(500);
    String jobId = submitJob(createStoredSpec(workload));

    BlockId block =
        BlockTable.listBlockIds(getState().getDataset("stored").getManifest()).getFirst();
    List<String> hosts =
        getState().getBlocks().listLiveHolders(block).stream()
            .map(WorkerInfo::getHost)
            .limit(2)
            .toList();
    for (WorkerSlot worker : cluster.listWorkers()) {
      if (hosts.contains(worker.getHost())) {
        worker.losePower();
        worker.replaceDisk(new SimulatedDisk());
        worker.startIfStopped();
      }
    }
    setSlowdown(1);

    assertThat(awaitEnd(jobId).getFailure().getMessage()).isEmpty();
  }
}
