package io.stagger.testing.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Files vanish or are replaced on machines that stay up. */
class VanishedShardScenarioTest extends ShardScenario {
  @ParameterizedTest
  @CsvSource({
    "/links, /./links",
    "/links, /links/",
    "/links, /links/part-*",
    "/links, /current",
    "/links, /l*",
    "/links/part-*, /links",
    "/current, /links"
  })
  void findsALostShardUnderAnotherSpelling(String first, String second) throws IOException {
    for (int host = 0; host < 3; host++) {
      Files.createSymbolicLink(getPath(host, "current"), Path.of("links"));
    }
    writeShards("links/part-");
    assertCompletes(first, 3);
    Files.delete(getPath(2, "links/part-2"));

    assertRefusesLoss(second, 2, 3);
    assertCompletes("/links/part-[01]", 2);
  }

  @Test
  void findsAnEmptiedHostAlthoughAnotherGainsAFile() throws IOException {
    writeShards("part-");
    assertCompletes("", 3);
    Files.delete(getPath(0, "part-0"));
    writeShard(1, "part-3");

    assertRefusesLoss("", 3, 4);
  }

  @Test
  void findsAnOldDiskWithOnlySomeShardsUntilTheLossIsAccepted() throws IOException {
    writeShards("part-0");
    writeShards("part-1");
    assertCompletes("", 6);
    Files.delete(getPath(1, "part-11"));
    assertRefusesLoss("", 5, 6);

    assertCompletes("/part-*", 5);
    assertCompletes("", 5);
  }

  @Test
  void acceptsExpiredRenamedMovedAndRewrittenFiles() throws IOException {
    writeShards("day=0/part-");
    writeShard(0, "day=1/part-0");
    writeShard(1, "day=1/part-1");
    writeShard(1, "day=1/part-2");
    assertCompletes("", 6);

    for (int host = 0; host < 3; host++) {
      Files.delete(getPath(host, "day=0/part-" + host));
    }
    writeShard(0, "day=2/part-0");
    assertCompletes("", 4);

    Files.move(getPath(1, "day=1/part-1"), getPath(1, "day=1/part-1.tsv"));
    Files.delete(getPath(1, "day=1/part-2"));
    writeShard(0, "day=1/part-2");
    Files.delete(getPath(0, "day=2/part-0"));
    writeShard(1, "day=2/part-rewritten");
    assertCompletes("", 4);
  }

  @Test
  void findsTheLossOfTheOldestShardOfAHostThatHasOthers() throws IOException {
    writeShards("part-0");
    writeShards("part-1");
    assertCompletes("", 6);
    Files.delete(getPath(0, "part-00"));

    assertRefusesLoss("", 5, 6);
  }

  @Test
  void findsAShardThatWasDeletedBeforeAnyListing() throws IOException {
    writeShards("part-0000");
    Files.delete(getPath(1, "part-00001"));

    assertRefusesLoss("", 2, 3);
  }

  @Test
  void findsAnEmptiedHostWhoseOwnDirectoryWasTheOldest() throws IOException {
    for (int host = 0; host < 3; host++) {
      writeShard(host, "crawler=" + host + "/part-0");
    }
    assertCompletes("", 3);
    Files.delete(getPath(0, "crawler=0/part-0"));
    writeShard(1, "crawler=1/part-1");

    assertRefusesLoss("", 3, 4);
  }

  @Test
  void findsALostShardAmongEqualTimesAfterAJobOnASample() throws IOException {
    writeShards("part-");
    FileTime time = Files.getLastModifiedTime(getPath(0, "part-0"));
    for (int host = 0; host < 3; host++) {
      Files.setLastModifiedTime(getPath(host, "part-" + host), time);
    }
    assertCompletes("", 3);
    assertCompletes("/part-0*", 1);
    Files.delete(getPath(2, "part-2"));

    assertRefusesLoss("", 2, 3);
  }

  @Test
  void findsALostShardBehindLinksWithOtherTargetsOnEachHost() throws IOException {
    for (int host = 0; host < 3; host++) {
      writeShard(host, "volume-" + host + "/part-" + host);
      Files.createSymbolicLink(getPath(host, "links"), Path.of("volume-" + host));
    }
    assertThat(runJob("/links", 3)).contains("leads to", "--allowed-root", "--file-count any");
    assertCompletes("/links", "any");
    Files.createDirectory(getPath(0, "volume-9"));
    Files.delete(getPath(0, "links"));
    Files.createSymbolicLink(getPath(0, "links"), Path.of("volume-9"));

    assertRefusesLoss("/links", 2, 3);
  }

  @Test
  void acceptsReplacedDeltasAndAnUnevenExpiry() throws IOException {
    writeShards("base-");
    writeShards("delta-1-");
    assertCompletes("", 6);

    for (int host = 0; host < 3; host++) {
      Files.delete(getPath(host, "delta-1-" + host));
    }
    writeShards("delta-2-");
    assertCompletes("", 6);

    Files.delete(getPath(1, "base-1"));
    assertCompletes("", 5);
  }

  @ParameterizedTest
  @ValueSource(strings = {"day=%d/part-%d", "day=%d/node-%d/part", "node-%2$d/day=%1$d/part"})
  void findsADayThatOneHostLacksAlthoughItHasAnOlderOne(String pattern) throws IOException {
    for (int day = 1; day <= 2; day++) {
      for (int host = 0; host < 3; host++) {
        writeShard(host, pattern.formatted(day, host));
      }
    }
    assertCompletes("", 6);
    Files.delete(getPath(0, pattern.formatted(2, 0)));
    assertRefusesLoss("", 5, 6);
    writeShard(0, pattern.formatted(3, 0));
    assertRefusesLoss("", 6, 7);

    Files.delete(getPath(1, pattern.formatted(2, 1)));
    Files.delete(getPath(2, pattern.formatted(2, 2)));
    assertCompletes("", 4);
  }

  @Test
  void acceptsAnUnevenExpiryOfDirectoriesButNotTheLossOfTheLastOne() throws IOException {
    writeShards("base/part-");
    writeShards("day=1/part-");
    writeShards("day=2/part-");
    assertCompletes("", 9);

    Files.delete(getPath(1, "day=1/part-1"));
    Files.delete(getPath(2, "day=1/part-2"));
    Files.delete(getPath(2, "day=2/part-2"));
    writeShard(2, "day=3/part-2");
    assertCompletes("", 7);

    Files.delete(getPath(1, "day=2/part-1"));
    assertRefusesLoss("", 6, 7);
  }

  @Test
  void findsALostShardOfTheEarlierTargetOfALink() throws IOException {
    for (String night : new String[] {"night-1", "night-2"}) {
      writeShards(night + "/part-");
      linkCurrentDirectory(night);
      assertCompletes("/current", 3);
    }
    Files.delete(getPath(2, "night-1/part-2"));

    assertRefusesLoss("/night-1", 2, 3);
  }

  @Test
  void countsALinkToAListedFileAsPresent() throws IOException {
    writeShards("part-");
    writeShard(1, "part-copy");
    assertCompletes("", 4);
    Files.delete(getPath(1, "part-copy"));
    Files.createSymbolicLink(getPath(1, "part-copy"), Path.of("part-1"));
    assertCompletes("", 3);

    writeFile(2, "_MANIFEST", "part-0\npart-1\npart-2\npart-copy\n");
    assertCompletes("");
  }

  @Test
  void countsALinkToAListedFileInANumberedSequence() throws IOException {
    writeShard(0, "part-0-of-2");
    Files.createSymbolicLink(getPath(0, "part-1-of-2"), Path.of("part-0-of-2"));

    assertCompletes("");
  }

  @Test
  void findsALostDirectoryOfAHostThatHasReplacedAllOfItsSeries() throws IOException {
    writeShards("base/part-");
    writeShards("day=1/part-");
    assertCompletes("", 6);
    Files.delete(getPath(0, "day=1/part-0"));
    writeShard(0, "day=2/part-0");

    assertRefusesLoss("", 6, 7);
  }

  @ParameterizedTest
  @ValueSource(strings = {"day-%d-", "day=%d/part-"})
  void findsAnEmptiedHostThatHasWrittenItsNextShard(String pattern) throws IOException {
    emptyLastHostAfterAJob(pattern, 2);
    writeShards(pattern.formatted(2));

    assertRefusesLoss("", 7, 9);
  }

  @Test
  void acceptsAHostThatHasMergedItsShardsWithTheNextOne() throws IOException {
    emptyLastHostAfterAJob("day-%d-", 2);
    writeShards("day-2-");
    writeFile(2, "day-2-2", "a.io\tb.io\n".repeat(60));

    assertCompletes("", 7);
  }

  @Test
  void findsAnEmptiedHostThatHasWrittenAsManyShardsAsItLost() throws IOException {
    emptyLastHostAfterAJob("day-%d-", 1);
    writeShards("day-1-");

    assertRefusesLoss("", 5, 6);
  }

  @Test
  void findsAnEmptiedHostInASlidingWindow() throws IOException {
    emptyLastHostAfterAJob("day-%d-", 3);
    writeShards("day-3-");
    Files.delete(getPath(0, "day-0-0"));
    Files.delete(getPath(1, "day-0-1"));

    assertRefusesLoss("", 7, 9);
  }

  @Test
  void findsAnOlderBackupThatWasRestoredWithWholeSeconds() throws IOException {
    writeShards("day-0-");
    writeShards("day-1-");
    assertCompletes("", 6);
    Files.delete(getPath(2, "day-1-2"));
    Path restored = getPath(2, "day-0-2");
    Instant time = Files.getLastModifiedTime(restored).toInstant();
    assertThat(time).isNotEqualTo(time.truncatedTo(ChronoUnit.SECONDS));
    Files.setLastModifiedTime(restored, FileTime.from(time.truncatedTo(ChronoUnit.SECONDS)));

    assertRefusesLoss("", 5, 6);
  }

  @Test
  void acceptsALinkThatReturnsToAnEarlierSnapshot() throws IOException {
    writeShards("v1/day-1-");
    linkCurrentDirectory("v1");
    assertCompletes("/current", 3);
    writeShards("v2/day-2-");
    for (int host = 0; host < 3; host++) {
      Files.createLink(getPath(host, "v2/day-1-" + host), getPath(host, "v1/day-1-" + host));
    }
    linkCurrentDirectory("v2");
    assertCompletes("/current", 6);

    linkCurrentDirectory("v1");

    assertCompletes("/current", 3);
  }

  @Test
  void findsALostShardOfADirectoryThatHasMovedAwayAndBack() throws IOException {
    writeShards("a/day-0-");
    linkCurrentDirectory("a");
    assertCompletes("/current", 3);
    moveLinkedDirectory("a", "b");
    writeShards("b/day-1-");
    assertCompletes("/current", 6);
    moveLinkedDirectory("b", "a");
    Files.delete(getPath(2, "a/day-1-2"));

    assertRefusesLoss("/current", 5, 6);
  }

  private void moveLinkedDirectory(String source, String target) throws IOException {
    for (int host = 0; host < 3; host++) {
      Files.move(getPath(host, source), getPath(host, target));
    }
    linkCurrentDirectory(target);
  }

  private void emptyLastHostAfterAJob(String pattern, int dayCount) throws IOException {
    for (int day = 0; day < dayCount; day++) {
      writeShards(pattern.formatted(day));
    }
    assertCompletes("", 3 * dayCount);
    for (int day = 0; day < dayCount; day++) {
      Files.delete(getPath(2, pattern.formatted(day) + 2));
    }
  }

  private void linkCurrentDirectory(String target) throws IOException {
    for (int host = 0; host < 3; host++) {
      Files.deleteIfExists(getPath(host, "current"));
      Files.createSymbolicLink(getPath(host, "current"), Path.of(target));
    }
  }

  private void writeShards(String prefix) throws IOException {
    for (int host = 0; host < 3; host++) {
      writeShard(host, prefix + host);
    }
  }
}
