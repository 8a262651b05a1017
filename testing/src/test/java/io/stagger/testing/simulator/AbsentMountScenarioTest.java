package io.stagger.testing.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.stagger.coordinator.proto.JobView;
import io.stagger.formats.location.ShardNames;
import io.stagger.transport.proto.InputSpec;
import io.stagger.transport.proto.JobSpec;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The recorded mounts of a host that is down decide whether it may have shards. */
class AbsentMountScenarioTest extends ShardScenario {
  @TempDir Path shared;

  @BeforeEach
  void writeSharedFile() throws IOException {
    Files.writeString(shared.resolve("part-0"), "a.io\tb.io\n".repeat(20));
    simulator.runFor(Duration.ofSeconds(2));
  }

  @Test
  void aSharedDirectoryIsReadWhileAHostIsDown() {
    stopHost(2);

    assertThat(runJob(shared).getSummary().getInputEvidenceMap())
        .containsEntry("input", "authoritative");
  }

  /** Hosts 0 and 1 see the same inodes, as two host names of one machine do. */
  @Test
  void aDiskThatOnlyTheAnsweringHostsShareNeedsEvidence() {
    cluster.addLocalDirectory(shared.toString());
    simulator.runFor(Duration.ofSeconds(2));
    stopHost(2);

    assertThat(runJob(shared).getFailure().getMessage())
        .contains("has no evidence", "no worker answers in [host-2]");
  }

  @Test
  void anUploadingClientIsToldOfAnAbsentHostWithItsOwnDiskAtThePath() throws IOException {
    writeShard(2, "in/part-2");
    stopHost(2);

    assertThat(runJob(shards.getPath().resolve("in")).getFailure().getMessage())
        .contains(ShardNames.MISSING_SHARDS_TEXT, ShardNames.ABSENT_HOLDER_TEXT);
    assertThat(runJob(shared.resolve("in")).getFailure().getMessage())
        .contains("does not exist on any worker")
        .doesNotContain(ShardNames.MISSING_SHARDS_TEXT);
  }

  private JobView runJob(Path input) {
    JobSpec.Builder spec =
        workload
            .createSpec()
            .setInput(InputSpec.newBuilder().setLocation(input.toString()))
            .addUploadableLocations(input.toString());
    return awaitEnd(submitJob(spec));
  }
}
