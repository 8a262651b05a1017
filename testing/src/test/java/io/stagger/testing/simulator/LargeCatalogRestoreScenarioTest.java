package io.stagger.testing.simulator;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.stagger.storage.disk.Disk;
import io.stagger.testing.simulator.SimulatedCluster.NodeSlot;
import io.stagger.testing.simulator.SimulatedCluster.WorkerSlot;
import io.stagger.testing.simulator.SimulatedConsensus.Backup;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The workers know more output locations than one report has. */
class LargeCatalogRestoreScenarioTest extends OutputScenario {
  private static final int FILLER_COUNT = 3_500;

  @Test
  void aRestoreFindsTheFirstAndTheLastOutputSinceTheBackup(@TempDir Path root, @TempDir Path data)
      throws IOException {
    startHosts(2, 2, root);
    for (WorkerSlot worker : cluster.listWorkers()) {
      worker.setDataDirectory(Files.createDirectory(data.resolve(worker.getHost())));
    }
    restartOnly(0, 1);
    String jobId = awaitEnd(submitJob(workload.createSpec())).getId();
    Backup backup = cluster.getConsensus().takeBackup();
    exportJob(jobId, "first");
    simulator.runFor(Duration.ofSeconds(2));
    cluster.listWorkers().forEach(NodeSlot::losePower);
    for (WorkerSlot worker : cluster.listWorkers()) {
      storeLocationsOfLaterExports(worker.getDisk());
    }
    restartOnly(0, 1);
    exportJob(jobId, "last");
    simulator.runFor(Duration.ofSeconds(2));

    restoreBackup(backup, 0, 1);

    for (String name : List.of("first", "last")) {
      assertThat(findRecord(name).orElseThrow().getGeneration()).isEqualTo(readGeneration(0, name));
    }
  }

  private void storeLocationsOfLaterExports(Disk disk) throws IOException {
    for (String name : disk.listFiles()) {
      if (name.startsWith("output-locations-")) {
        disk.deleteFile(name);
      }
    }
    StringBuilder locations = new StringBuilder(getLocation("first"));
    IntStream.range(0, FILLER_COUNT)
        .forEach(index -> locations.append('\0').append(getLocation("removed-" + index)));
    byte[] text = locations.toString().getBytes(UTF_8);
    byte[] content =
        Arrays.copyOf(text, Math.ceilDiv(text.length, Disk.ALIGNMENT) * Disk.ALIGNMENT);
    var checksum = new CRC32C();
    checksum.update(content);
    String name = "output-locations-%08x".formatted(checksum.getValue());
    disk.writeFile(name, 0, List.of(MemorySegment.ofArray(content)));
    disk.syncFile(name);
    disk.syncDirectory();
  }
}
