package io.stagger.testing.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.stagger.coordinator.proto.JobView;
import io.stagger.files.FileOperations;
import io.stagger.formats.location.ShardManifests;
import io.stagger.transport.proto.FailureKind;
import io.stagger.transport.proto.JobSpec;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** What proves that the shards on the machines' own disks are the whole input. */
class ShardEvidenceScenarioTest extends ShardScenario {
  @Test
  void aJobWithoutEvidenceFailsAtOnceWithTheRemedies() throws IOException {
    writeShards("part-%d");

    JobView job = awaitEnd(submitJob(createSpec("")));

    assertThat(job.getFailure().getKind()).isEqualTo(FailureKind.FAILURE_KIND_INVALID_INPUT);
    assertThat(job.getFailure().getMessage())
        .contains("stagger manifest", "_MANIFEST", "--file-count N", "--file-count any");
    assertThat(job.getEndMillis() - job.getSubmitMillis()).isLessThan(1_000);
  }

  @Test
  void equalCopiesOnAllHostsAreNoEvidence() throws IOException {
    writeShards("part");

    assertNeedsEvidence("");
    assertHasEvidence(createSpec("/part"), "authoritative");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "/", "/part-*"})
  void shardManifestsNeedEveryProducer(String suffix) throws IOException {
    writeShards("part-%d");
    writeShardManifests("");
    assertHasEvidence(createSpec(suffix), "shard-manifests");

    Files.delete(getPath(1, "part-1"));
    assertThat(runJob(suffix)).contains("lacks 1 of the 3 files", "part-1");

    writeShard(1, "part-1");
    stopHost(2);
    assertThat(runJob(suffix)).contains("_MANIFEST-2-of-3", "no worker answers in [host-2]");
    removeHost(2);
    assertThat(runJob(suffix)).contains("_MANIFEST-2-of-3", "--file-count 2");
    assertHasEvidence(createSpec(suffix, 2), "file-count");
  }

  @Test
  void aProducerWithoutFilesHasAnEmptyManifest() throws IOException {
    writeShard(0, "part-0");
    writeShardManifests("");
    assertCompletes("");

    Files.delete(getPath(1, "_MANIFEST-1-of-3"));
    assertThat(runJob("")).contains("lacks 1 of its 3 shard manifests");
  }

  @Test
  void copiesOfAShardAndItsManifestReplaceTheirHost() throws IOException {
    writeShards("part-%d");
    writeShardManifests("");
    for (String name : new String[] {"part-2", "_MANIFEST-2-of-3"}) {
      writeFile(0, name, Files.readString(getPath(2, name)));
    }
    stopHost(2);

    JobView job = assertHasEvidence(createSpec(""), "shard-manifests");

    assertThat(job.getSummary().getMetricsMap()).containsEntry("inputRowCount", 60.0);
  }

  @ParameterizedTest
  @CsvSource({
    "_MANIFEST-1-of-2, part-2, different shard counts",
    "_MANIFEST-1-of-3, part-2, give each producer its own index",
    "_MANIFEST-2-of-3, part-1, both list",
    "_MANIFEST-2-of-3, '', part-2 is not in"
  })
  void refusesManifestsOfDifferentRuns(String name, String content, String expectedText)
      throws IOException {
    writeShards("part-%d");
    writeShardManifests("");
    Files.delete(getPath(2, "_MANIFEST-2-of-3"));
    writeFile(2, name, content);

    assertThat(runJob("")).contains(expectedText);
  }

  @Test
  void anOutdatedManifestDoesNotHideAMissingShardManifest() throws IOException {
    writeShards("part-%d");
    writeShardManifests("");
    writeFile(0, "_MANIFEST", "part-0\npart-1\n");
    stopHost(2);

    assertThat(runJob("")).contains("_MANIFEST-2-of-3");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "/day=*"})
  void theShardManifestsOfASubdirectoryOnlyDisprove(String suffix) throws IOException {
    writeShards("day=1/part-%d");
    writeShardManifests("day=1");
    assertNeedsEvidence(suffix);
    assertHasEvidence(createSpec(suffix, "any"), "any");

    FileOperations.deleteTree(getPath(2, "day=1"));
    assertThat(runJob(suffix, "any")).contains("day=1/_MANIFEST-2-of-3");
  }

  @Test
  void aSequenceRunsWhileAHostLacksTheDirectoryOrIsDown() throws IOException {
    writeShard(0, "in/part-0-of-2");
    writeShard(0, "in/part-1-of-2");
    assertHasEvidence(createSpec("/in"), "shard-names");
    Files.delete(getPath(0, "in/part-1-of-2"));
    writeShard(1, "in/part-1-of-2");
    stopHost(2);

    assertHasEvidence(createSpec("/in"), "shard-names");
  }

  @ParameterizedTest
  @CsvSource({
    "part-%d-of-3, /part-*",
    "day=1/part-%d-of-3, ''",
    "day=1/part-%d-of-3, /day=*",
    "part-00000000000%d.csv, ''"
  })
  void otherNumberedNamesOnlyDisprove(String pattern, String suffix) throws IOException {
    writeShards(pattern);
    assertNeedsEvidence(suffix);
    assertCompletes(suffix, "any");

    Files.delete(getPath(1, pattern.formatted(1)));
    assertThat(runJob(suffix, "any")).contains("state 3 shards, but only 2 exist");
  }

  @Test
  void aSequenceOfEachHostIsNoEvidence() throws IOException {
    writeShards("host%d-0-of-1");

    assertNeedsEvidence("");
  }

  @Test
  void theSequenceOfOneHostDoesNotEndTheWaitOfAny() throws IOException {
    writeSequencesAndStopAHolder();

    assertThat(runJob("", "any")).contains("no worker answers in [host-2]");
  }

  @Test
  void theSequenceOfTheOnlyAnsweringHolderIsNoEvidence() throws IOException {
    writeSequencesAndStopAHolder();

    assertThat(runJob("")).contains("no worker answers in [host-2]");
    assertThat(runJob("", 2)).contains("has 1 files", "no worker answers in [host-2]");
  }

  private void writeSequencesAndStopAHolder() throws IOException {
    writeShard(0, "host0-0-of-1");
    writeShard(2, "host2-0-of-1");
    stopHost(2);
  }

  @Test
  @ExpectedToFail("A producer that has written the same shard again leaves the same files.")
  void findsTheEarlierShardOfAProducerThatDidNotRun() throws IOException {
    writeShards("part-%d");
    writeShardManifests("");
    for (int host = 0; host < 2; host++) {
      writeFile(host, "part-" + host, "b.io\ta.io\n".repeat(30));
      ShardManifests.writeManifest(getPath(host, ""), host, 3);
    }

    assertThat(runJob("")).isNotEmpty();
  }

  @Test
  void findsTheShardOfAnAbsentHostThatLacksTheSharedMount(@TempDir Path shared) throws IOException {
    Files.writeString(shared.resolve("part-0"), "a.io\tb.io\n".repeat(20));
    for (int host = 0; host < 2; host++) {
      Files.createSymbolicLink(getPath(host, "in"), shared);
    }
    writeShard(2, "in/part-2");
    stopHost(2);

    assertThat(runJob("/in")).contains("no worker answers in [host-2]");
  }

  @Test
  void aCountRefusesFurtherFilesAtOnce() throws IOException {
    writeShard(0, "part-0");
    writeShard(1, "part-1");
    cluster.listWorkers().getLast().losePower();

    JobView job = awaitEnd(submitJob(createSpec("", 1)));

    assertThat(job.getFailure().getKind()).isEqualTo(FailureKind.FAILURE_KIND_INVALID_INPUT);
    assertThat(job.getFailure().getMessage()).endsWith("has 2 files, but file-count states 1");
    assertThat(runJob("/part-0", 2)).contains("has 1 files, but file-count states 2");
  }

  @Test
  void anyNeedsEveryHostAndItsDirectory() throws IOException {
    writeShard(0, "in/part-0");
    writeShard(1, "in/part-1");
    assertThat(runJob("/in", "any")).contains("does not exist on host host-2");

    Files.createDirectory(getPath(2, "in"));
    assertHasEvidence(createSpec("/in", "any"), "any");

    stopHost(2);
    assertThat(runJob("/in", "any")).contains("no worker answers in [host-2]");
  }

  @Test
  void aSideInputNeedsItsOwnEvidence() throws IOException {
    writeShards("edges/part-%d");
    writeFile(0, "seeds/part-0", "a.io\t1\n");
    JobSpec.Builder spec = createSpec("/edges", 3);

    spec.putVertexValues("teleport", createSpec("/seeds").getInput());
    assertThat(awaitEnd(submitJob(spec.clone())).getFailure().getMessage())
        .contains("--file-option teleport.file-count=N");

    spec.putVertexValues("teleport", createSpec("/seeds", 1).getInput());
    assertThat(assertHasEvidence(spec, "file-count").getSummary().getInputEvidenceMap())
        .containsEntry("teleport", "file-count");
  }

  @ParameterizedTest
  @CsvSource({"3, false", "3, true", "any, false", "any, true"})
  void aHostThatIsLostBetweenListingAndReadingFailsTheJob(String fileCount, boolean isRemoved)
      throws IOException {
    writeShards("part-%d");
    cluster.listWorkers().forEach(worker -> worker.getProcess().setSlowdown(100));
    String jobId = submitJob(createSpec("", fileCount));
    simulator.runUntil(
        () ->
            cluster.findLeader().getState().getJobs().listRunningStages().stream()
                .anyMatch(stage -> stage.getRecord().hasCheckpoint()),
        Duration.ofSeconds(10));
    cluster.listWorkers().getLast().losePower();
    simulator.runFor(Duration.ofSeconds(11));
    if (isRemoved) {
      removeHost(2);
    }

    assertThat(awaitEnd(jobId).getFailure().getMessage()).contains("from 3 files");
  }

  @Test
  void aListingWaitsForAnAbsentHostUnlessItMatchesOrSkipsIt() throws IOException {
    writeShard(0, "part-0");
    stopHost(2);
    JobSpec.Builder skipping = createSpec("");
    skipping.getInputBuilder().putOptions("accept-lost-shards", "host-2");

    assertThat(runListing(createSpec(""))).contains("no worker answers in [host-2]");
    assertThat(runListing(createSpec("", 1))).isEmpty();
    assertThat(runListing(skipping)).isEmpty();
  }

  private String runListing(JobSpec.Builder spec) {
    return awaitEnd(submitJob(spec.clearAlgorithm().setListingOnly(true)))
        .getFailure()
        .getMessage();
  }

  private JobView assertHasEvidence(JobSpec.Builder spec, String expectedLabel) {
    JobView job = awaitEnd(submitJob(spec));
    assertThat(job.getFailure().getMessage()).isEmpty();
    assertThat(job.getSummary().getInputEvidenceMap()).containsEntry("input", expectedLabel);
    return job;
  }

  private void writeShards(String pattern) throws IOException {
    for (int host = 0; host < 3; host++) {
      writeShard(host, pattern.formatted(host));
    }
  }

  private void writeShardManifests(String directory) throws IOException {
    for (int host = 0; host < 3; host++) {
      ShardManifests.writeManifest(getPath(host, directory), host, 3);
    }
  }
}
