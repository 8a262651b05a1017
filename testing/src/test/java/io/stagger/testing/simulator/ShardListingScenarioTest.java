package io.stagger.testing.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ShardListingScenarioTest extends ShardScenario {
  @ParameterizedTest
  @ValueSource(strings = {"", "/day=*/part-*"})
  void aManifestOfASubdirectoryCoversTheShardsOfAllHosts(String suffix) throws IOException {
    writeShard(0, "day=0/part-0");
    writeShard(1, "day=1/part-0");
    writeFile(2, "day=1/_MANIFEST", "part-0\npart-1\n");
    assertThat(runJob(suffix)).contains("day=1/part-1");

    writeShard(0, "day=1/part-1");
    assertNeedsEvidence(suffix);
    assertCompletes(suffix, "any");
  }

  @Test
  void anUnreadableManifestFailsTheJob() throws IOException {
    writeShard(0, "part-0");
    Files.createSymbolicLink(getPath(1, "_MANIFEST"), Path.of("unmounted/manifest"));

    assertThat(runJob("")).contains("_MANIFEST");
  }

  @Test
  void aCompressedCopyOnAnotherHostFailsTheJob() throws IOException {
    writeShard(0, "part-0");
    writeShard(1, "part-0.gz");

    assertThat(runJob("")).contains("may hold the same rows");
  }

  @Test
  void shardsWithEqualNamesSizesTimesAndSamplesAreCompared() throws IOException {
    String rows = "a.io\tb.io\n".repeat(1_000);
    for (int host = 0; host < 2; host++) {
      writeFile(host, "part-0", rows + host + ".io\tb.io\n" + rows.repeat(9));
      Files.setLastModifiedTime(getPath(host, "part-0"), FileTime.fromMillis(0));
    }

    assertThat(runJob("")).contains("has different content");
  }
}
