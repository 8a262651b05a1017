package io.stagger.testing.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A count excuses the files that names or manifests miss, but no further one. */
class MissingShardHolderScenarioTest extends ShardScenario {
  @ParameterizedTest
  @CsvSource({"false, false", "true, false", "true, true"})
  void rejectsAGapThatAJobHasListedOnAnotherHost(boolean isAbsent, boolean hasManifest)
      throws IOException {
    writeSequence("", 0, 0, 1);
    if (hasManifest) {
      writeFile(0, "_MANIFEST", "part-0-of-3.tsv\npart-1-of-3.tsv\npart-2-of-3.tsv\n");
    }
    assertCompletes("");
    Files.delete(getPath(0, "part-0-of-3.tsv"));
    if (isAbsent) {
      stopHost(2);
    }

    String expectedText = hasManifest ? "lacks 1 of the 3 files" : "state 3 shards";
    assertThat(runJob("")).contains(expectedText);
    assertCompletes("", 2);
    assertThat(runJob("")).contains(expectedText);
    assertThat(runJob("", 3)).contains("has 2 files");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void acceptsALossBeforeTheFirstListing(boolean isAbsent) throws IOException {
    writeSequence("", 0, 1, 2);
    if (isAbsent) {
      stopHost(2);
    } else {
      Files.delete(getPath(2, "part-2-of-3.tsv"));
    }

    assertCompletes("", 2);
    assertCompletes("", 2);
  }

  @Test
  void acceptsALossAfterTheSameNamesWereWrittenToOtherHosts() throws IOException {
    writeShard(1, "base");
    writeSequence("", 0, 1, 2);
    assertCompletes("", 4);
    Files.delete(getPath(0, "part-0-of-3.tsv"));
    Files.delete(getPath(2, "part-2-of-3.tsv"));
    writeSequence("", 2, 1, 0);
    stopHost(2);

    assertCompletes("", 3);
  }

  @Test
  void anAcceptedLossStaysAcceptedWhileTheInputGrows() throws IOException {
    writeSequence("day=1/", 0, 1, 2);
    assertCompletes("", 3);
    Files.delete(getPath(2, "day=1/part-2-of-3.tsv"));
    assertCompletes("", 2);

    writeSequence("day=2/", 0, 1, 2);
    assertCompletes("", 5);

    writeSequence("day=3/", 0, 1, 2);
    Files.delete(getPath(1, "day=3/part-1-of-3.tsv"));
    assertThat(runJob("", 8)).contains("has 7 files");
  }

  @Test
  void anAcceptedLossDoesNotSkipTheManifestOfAnotherDirectory() throws IOException {
    writeSequence("day=1/", 0, 2);
    writeFile(0, "day=1/_MANIFEST", "part-0-of-2.tsv\npart-1-of-2.tsv\n");
    writeShard(1, "day=2/part");
    writeFile(1, "day=2/_MANIFEST", "part\t999\n");
    stopHost(2);

    assertThat(runJob("", 2)).contains("says 999");
  }

  private void writeSequence(String directory, int... hostIndexes) throws IOException {
    for (int index = 0; index < hostIndexes.length; index++) {
      writeShard(
          hostIndexes[index],
          "%spart-%d-of-%d.tsv".formatted(directory, index, hostIndexes.length));
    }
  }
}
