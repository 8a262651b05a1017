package io.stagger.testing.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.stagger.transport.proto.InputSpec;
import io.stagger.transport.proto.JobSpec;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What one machine has proves nothing about the disk of an absent or removed one. */
class LostHolderScenarioTest extends ShardScenario {
  @Test
  void aSequenceOnOneHostIsEvidenceOnlyWhileNoHostIsAbsentOrRemoved() throws IOException {
    writeShard(0, "host0-0-of-1");
    assertCompletes("");
    writeShard(2, "host2-0-of-1");

    stopHost(2);
    assertThat(runJob("")).contains("all on one machine", "no worker answers in [host-2]");
    removeHost(2);
    assertThat(runJob("")).contains("all on one machine", "--file-count N");
    assertCompletes("", 1);
  }

  /** Hosts 0 and 1 see the same inodes, as two host names of one machine do. */
  @Test
  void aLocalDiskIsNotSharedWithARemovedMachine(@TempDir Path directory) throws IOException {
    Files.writeString(directory.resolve("part-0"), "a.io\tb.io\n".repeat(20));
    cluster.addLocalDirectory(directory.toString());
    simulator.runFor(Duration.ofSeconds(2));
    stopHost(2);
    removeHost(2);

    assertThat(runJob(directory)).contains("has no evidence");
  }

  @Test
  void aDirectoryThatARemovedMachineSharedStaysShared(@TempDir Path directory) throws IOException {
    Files.writeString(directory.resolve("part-0"), "a.io\tb.io\n".repeat(20));
    stopHost(2);
    removeHost(2);

    assertThat(runJob(directory)).isEmpty();
  }

  @Test
  void anyRefusesFilesFromBeforeARemoval() throws IOException {
    for (int host = 0; host < 3; host++) {
      writeShard(host, "night-1/part-" + host);
    }
    stopHost(2);
    removeHost(2);
    simulator.runFor(Duration.ofSeconds(1));
    for (int host = 0; host < 2; host++) {
      writeShard(host, "night-2/part-" + host);
    }

    assertThat(runJob("/night-1", "any")).contains("was removed", "--file-count N");
    assertCompletes("/night-1", 2);
    assertCompletes("/night-2", 2);
  }

  @Test
  void anyRefusesANightWhoseProducerWasRemovedBeforeTheOthersWrote() throws IOException {
    writeShard(2, "night/part-2");
    stopHost(2);
    removeHost(2);
    simulator.runFor(Duration.ofSeconds(1));
    for (int host = 0; host < 2; host++) {
      writeShard(host, "night/part-" + host);
    }

    assertThat(runJob("/night", "any")).contains("was removed");
  }

  private String runJob(Path input) {
    JobSpec.Builder spec =
        workload.createSpec().setInput(InputSpec.newBuilder().setLocation(input.toString()));
    return awaitEnd(submitJob(spec)).getFailure().getMessage();
  }
}
