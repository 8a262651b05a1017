package io.stagger.testing.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.stagger.coordinator.metadata.OutputCatalog.Match;
import io.stagger.coordinator.proto.JobView;
import io.stagger.formats.location.ListingRoles;
import io.stagger.formats.output.ExportOptions;
import io.stagger.testing.simulator.SimulatedCluster.NodeSlot;
import io.stagger.transport.proto.InputSpec;
import io.stagger.transport.proto.JobSpec;
import io.stagger.transport.proto.PublishedOutput;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The log answers a lookup, whichever hosts are up and whatever their directories have. */
class OutputLookupScenarioTest extends OutputScenario {
  @TempDir Path root;

  @Test
  void readsTheHighestGenerationWhileAMachineFails() throws IOException {
    startHosts(8, 4, root);
    exportCentroids("out");
    restartOnly(1, 2, 3, 5, 6, 7);
    exportCentroids("out");
    cluster.listWorkers().forEach(NodeSlot::startIfStopped);
    cluster.listWorkers().get(3).losePower();
    cluster.listWorkers().get(7).losePower();

    assertReadsLastCentroids("out");
    assertThat(findRecord("missing")).isEmpty();
  }

  @Test
  void findsAnOutputOnEitherEndOfAHealedLink() throws IOException {
    startHosts(8, 4, root);
    stopWorkers(4, 5, 6, 7);
    cluster.getNetwork().cutLink("host-0", "host-1");
    cluster.getNetwork().cutLink("host-1", "host-0");
    assertCompletesCorrectly(submitJob(workload.createSpec()));
    cluster.getNetwork().healLinks();

    exportCentroids("out");
    assertReadsLastCentroids("out");
    for (int host = 0; host < 2; host++) {
      Files.write(Files.createDirectory(getPath(host, "night-" + host)).resolve("a"), new byte[1]);
      assertThat(countFiles("night-" + host)).isEqualTo(1);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"centroids.npy", "_GENERATION", "job.json"})
  void needsNoFileOfTheOutput(String name) throws IOException {
    startHosts(4, 4, root);
    exportCentroids("out");
    for (int host = 0; host < 3; host++) {
      Files.delete(getPath(host, "out/" + name));
    }
    cluster.listWorkers().get(3).losePower();

    assertReadsLastCentroids("out");
  }

  @Test
  void findsTheLatestNightAlthoughNoHostCanReadIt() throws IOException {
    startHosts(4, 4, root);
    exportCentroids("nights/1");
    exportCentroids("nights/2");
    for (int host = 0; host < 4; host++) {
      // Invalid UTF-8 makes the read throw an IOException.
      Files.write(getPath(host, "nights/2/_GENERATION"), new byte[] {-1});
    }
    restartOnly(0, 1, 2, 3);

    var catalog = cluster.findLeader().getState().getOutputs().getCatalog();
    assertThat(catalog.listChildren(List.of(getLocation("nights")), null, 1))
        .extracting(Match::path)
        .containsExactly(getLocation("nights/2"));
    assertReadsLastCentroids("nights/2");
  }

  @Test
  void readsCentroidsWhileOneFailureDomainIsUp() throws IOException {
    startHosts(2, 2, root);
    exportCentroids("out");
    stopWorkers(1);

    assertReadsLastCentroids("out");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void hasTheHighestGenerationWhileItsHostsAreDown(boolean deletesReplaced) throws IOException {
    startHosts(4, 4, root);
    if (!deletesReplaced) {
      restartOnly(0, 1);
    }
    exportCentroids("out");
    restartOnly(2, 3);
    exportCentroids("out");
    if (deletesReplaced) {
      restartOnly(0, 1, 2, 3);
      assertThat(getPath(0, "out")).doesNotExist();
      assertThat(getPath(1, "out")).doesNotExist();
    }
    restartOnly(0, 1);

    PublishedOutput record = findRecord("out/job.json").orElseThrow();
    assertThat(record.getGeneration()).isEqualTo(readGeneration(2, "out"));
    assertThat(record.getJobJson()).contains("globalRounds");
  }

  @Test
  void hasALargeJobFileWhileTheHostsOfItsGenerationAreDown() throws IOException {
    startHosts(4, 4, root);
    exportOptions.put(
        ExportOptions.JOB_JSON,
        "{\"id\": \"job-7\", \"idempotencyKey\": \"night\", \"globalRounds\": 1, \"notes\": \"%s\"}"
            .formatted("a".repeat(9_000)));
    exportOnEachHostPair("out");
    restartOnly(0, 1);

    assertThat(findRecord("out").orElseThrow().getJobJson()).contains("job-7", "night");
  }

  @Test
  void hasTheHighestGenerationAtAnotherRealPath() throws IOException {
    startHosts(4, 4, root);
    for (int host = 0; host < 4; host++) {
      Path target = Files.createDirectory(getPath(host, host < 2 ? "sda" : "nvme0"));
      Files.createSymbolicLink(getPath(host, "data"), target);
    }
    exportOnEachHostPair("data/out");
    restartOnly(0, 1);

    assertThat(findRecord("data/out").orElseThrow().getGeneration())
        .isEqualTo(readGeneration(2, "data/out"));
  }

  @Test
  void keepsTheRecordWhenItsHostsAreRemovedAndAnotherJoins() throws IOException {
    createCluster(5, 5, 1L << 32);
    disks = new MachineLocalDirectory(root, cluster);
    cluster.listCoordinators().forEach(NodeSlot::startIfStopped);
    exportOnEachHostPair("out");
    long generation = readGeneration(2, "out");
    restartOnly(0, 1);
    removeWorkers(2, 3);

    restartOnly(0, 1, 4);
    assertThat(findRecord("out").orElseThrow().getGeneration()).isEqualTo(generation);
    restartOnly(0, 1);
    assertThat(findRecord("out").orElseThrow().getGeneration()).isEqualTo(generation);
  }

  @Test
  void onlyTheDeleteCommandWithdrawsAnOutput() throws IOException {
    startHosts(4, 4, root);
    restartOnly(2, 3);
    exportCentroids("out");
    movePath(2, "out", "deleted");
    restartOnly(1, 2);
    assertReadsLastCentroids("out");

    deleteOutput("out");

    assertThat(findRecord("out").orElseThrow().getIsDeleted()).isTrue();
  }

  @Test
  void aPresenceListingCountsUnrecordedNightsWithoutWaitingForAHost() throws IOException {
    startHosts(4, 4, root);
    stopWorkers(3);
    assertThat(countFiles("nights/{1,2}")).isZero();

    // An output of a release without generations has its centroids on one host.
    Path table = Files.createDirectories(getPath(1, "nights/2/centroids"));
    Files.write(table.resolve("part-00000.npy"), new byte[1]);

    assertThat(countFiles("nights/{1,2}")).isEqualTo(1);
    assertThat(countFiles("nights/{1,3}")).isZero();
  }

  @Test
  void aPresenceListingFailsIfAHostCannotReadTheParent() throws IOException {
    startHosts(4, 4, root);
    Files.createSymbolicLink(getPath(1, "nights"), getPath(1, "nights"));

    assertThat(listPresence("nights/{1,2}").getFailure().getMessage())
        .contains("unreadable", "host-1");
  }

  @Test
  void anAbsenceListingNeedsEveryHostOnlyToFindNoFile() throws IOException {
    startHosts(4, 4, root);
    Files.write(Files.createDirectories(getPath(3, "nights/2")).resolve("job.json"), new byte[1]);
    assertThat(listFiles("nights/{1}", ListingRoles.ABSENCE).hasFailure()).isFalse();
    stopWorkers(0);
    assertThat(listFiles("nights/{1,2}", ListingRoles.ABSENCE).getSummary().getMetricsMap())
        .containsEntry("inputFileCount", 1.0);
    assertThat(listFiles("nights/2/job.json", ListingRoles.ABSENCE).getSummary().getMetricsMap())
        .containsEntry("inputFileCount", 1.0);

    stopWorkers(3);
    simulator.runFor(Duration.ofMinutes(2));

    assertThat(listFiles("nights/{1,2}", ListingRoles.ABSENCE).getFailure().getMessage())
        .contains("host-3");
  }

  @Test
  void anInventoryListingNamesTheFilesOfEveryHost() throws IOException {
    startHosts(4, 4, root);
    Files.write(Files.createDirectories(getPath(1, "nights/a")).resolve("job.json"), new byte[1]);
    Files.write(Files.createDirectories(getPath(3, "nights/b")).resolve("job.json"), new byte[2]);

    assertThat(listFiles("nights/*/job.json", ListingRoles.INVENTORY).getSummary().getMetricsMap())
        .containsKeys(
            "file " + getLocation("nights/a/job.json"), "file " + getLocation("nights/b/job.json"));

    stopWorkers(3);
    simulator.runFor(Duration.ofMinutes(2));

    assertThat(listFiles("nights/*/job.json", ListingRoles.INVENTORY).getFailure().getMessage())
        .contains("host-3");
  }

  @Test
  void anInventoryListingSkipsTheAbsentHostsThatItNames() throws IOException {
    startHosts(4, 4, root);
    Files.write(Files.createDirectories(getPath(1, "nights/a")).resolve("job.json"), new byte[1]);
    stopWorkers(3);
    simulator.runFor(Duration.ofSeconds(20));
    InputSpec.Builder input =
        InputSpec.newBuilder()
            .setLocation(getLocation("nights/*/job.json"))
            .putAllOptions(ListingRoles.formatOptions(ListingRoles.INVENTORY))
            .putOptions("accept-lost-shards", "host-3");

    JobView listing =
        awaitEnd(submitJob(JobSpec.newBuilder().setListingOnly(true).setInput(input)));

    assertThat(listing.getSummary().getMetricsMap())
        .containsKey("file " + getLocation("nights/a/job.json"));
  }

  @Test
  void noLinkOrDifferingCopyFailsAListingOfNights() throws IOException {
    startHosts(2, 2, root);
    for (int host = 0; host < 2; host++) {
      Path night = Files.createDirectories(getPath(host, "nights/a"));
      Files.write(night.resolve("job.json"), new byte[1 + host]);
    }
    Files.createSymbolicLink(getPath(1, "nights/b"), Path.of("a"));
    Files.createSymbolicLink(getPath(1, "nights/c"), Path.of("removed"));
    Files.createSymbolicLink(getPath(1, "nights/d"), Path.of("d"));

    JobView listing = listFiles("nights/*/job.json", ListingRoles.INVENTORY);

    assertThat(listing.getSummary().getMetricsMap().keySet())
        .filteredOn(key -> key.startsWith("file "))
        .containsExactlyInAnyOrder(
            "file " + getLocation("nights/a/job.json"),
            "file " + getLocation("nights/b/job.json"),
            "file " + getLocation("nights/d"));
    assertThat(countFiles("nights/{b,c}")).isEqualTo(1);
    assertThat(countFiles("nights/{c}")).isZero();
    assertThat(countFiles("nights/{c,d}")).isEqualTo(1);
  }

  private double countFiles(String name) {
    JobView listing = listPresence(name);
    assertThat(listing.getFailure().getMessage()).isEmpty();
    return listing.getSummary().getMetricsOrThrow("inputFileCount");
  }

  private JobView listPresence(String name) {
    return listFiles(name, ListingRoles.PRESENCE);
  }

  private JobView listFiles(String name, String role) {
    InputSpec.Builder input =
        InputSpec.newBuilder()
            .setLocation(getLocation(name))
            .putAllOptions(ListingRoles.formatOptions(role));
    return awaitEnd(submitJob(JobSpec.newBuilder().setListingOnly(true).setInput(input)));
  }

  private void exportOnEachHostPair(String name) throws IOException {
    restartOnly(0, 1);
    exportCentroids(name);
    restartOnly(2, 3);
    exportCentroids(name);
  }
}
