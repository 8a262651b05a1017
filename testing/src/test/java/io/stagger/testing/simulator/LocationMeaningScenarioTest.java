package io.stagger.testing.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.stagger.formats.location.ShardManifests;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A location must name the same directory on all hosts, whatever their wildcards and links do. */
class LocationMeaningScenarioTest extends ShardScenario {
  @ParameterizedTest
  @CsvSource({"0, ''", "2, ''", "0, /part-*", "2, /part-*"})
  void aNameWithWildcardsThatOneHostHasIsLiteralOnAll(int otherHost, String suffix)
      throws IOException {
    for (int index = 0; index < 2; index++) {
      int host = (otherHost + 1 + index) % 3;
      writeShard(host, "day[1]/part-" + index);
      ShardManifests.writeManifest(getPath(host, "day[1]"), index, 2);
    }
    writeShard(otherHost, "day1/part-7");

    assertCompletes("/day[1]" + suffix);
    assertCompletes("/day[1]" + suffix, 2);

    for (int index = 0; index < 2; index++) {
      Files.delete(
          getPath((otherHost + 1 + index) % 3, "day[1]/_MANIFEST-%d-of-2".formatted(index)));
    }
    assertThat(runJob("/day[1]" + suffix, "any"))
        .contains("does not exist on host host-" + otherHost);
  }

  @ParameterizedTest
  @CsvSource({"'', ''", "/links, ''", "/links, /part-*"})
  void aStaleLinkIsRefusedUntilItIsUpdated(String subdirectory, String glob) throws IOException {
    for (int host = 0; host < 3; host++) {
      writeNight(host, host < 2 ? "night-2" : "night-1", subdirectory);
    }
    String suffix = "/current" + subdirectory + glob;

    assertThat(runJob(suffix)).contains("night-1" + subdirectory + " on host host-2", "night-2");
    assertThat(runJob(suffix, 3)).contains("night-1" + subdirectory + " on host host-2");
    assertCompletes(suffix, "any");

    writeNight(2, "night-2", subdirectory);
    assertCompletes(suffix);
  }

  @Test
  void aHostWithoutShardsNeedsNoLink() throws IOException {
    for (int host = 0; host < 2; host++) {
      writeNight(host, "night-2", "");
    }
    writeFile(0, "night-2/_MANIFEST-2-of-3", "");
    Files.createDirectory(getPath(2, "current"));

    assertCompletes("/current");
  }

  @Test
  @ExpectedToFail("a count needs one link target, and 'any' needs files from after the removal")
  void shardsBehindDifferingLinksCanBeReadAfterARemoval() throws IOException {
    removeHostBesideDifferingLinks();

    assertThat(List.of(runJob("/edges", 2), runJob("/edges", "any"))).contains("");
  }

  @Test
  void theAdviceForShardsBehindDifferingLinksCompletesAfterARemoval() throws IOException {
    removeHostBesideDifferingLinks();
    assertThat(runJob("/edges", 2)).contains("--file-count any");
    assertThat(runJob("/edges", "any")).contains("_MANIFEST").doesNotContain("--file-count N");

    writeFile(0, "volume-0/_MANIFEST", "part-0\npart-1\n");

    assertCompletes("/edges", "any");
    Files.delete(getPath(1, "volume-1/part-1"));
    assertThat(runJob("/edges", "any")).contains("part-1");
  }

  private void removeHostBesideDifferingLinks() throws IOException {
    for (int host = 0; host < 2; host++) {
      writeShard(host, "volume-%d/part-%d".formatted(host, host));
      Files.createSymbolicLink(getPath(host, "edges"), Path.of("volume-" + host));
    }
    stopHost(2);
    removeHost(2);
  }

  private void writeNight(int host, String night, String subdirectory) throws IOException {
    writeShard(host, night + subdirectory + "/part-" + host);
    ShardManifests.writeManifest(getPath(host, night + subdirectory), host, 3);
    Files.deleteIfExists(getPath(host, "current"));
    Files.createSymbolicLink(getPath(host, "current"), Path.of(night));
  }
}
