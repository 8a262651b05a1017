package io.stagger.testing.simulator;

import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stagger.coordinator.proto.JobView;
import io.stagger.coordinator.proto.RecordDownload;
import io.stagger.formats.ReadOptions;
import io.stagger.formats.output.ExportOptions;
import io.stagger.formats.output.ExportTimes;
import io.stagger.formats.output.OutputLookup;
import io.stagger.formats.output.PartialOutputs;
import io.stagger.transport.proto.ExportSpec;
import io.stagger.transport.proto.FailureKind;
import io.stagger.transport.proto.InputSpec;
import io.stagger.transport.proto.JobSpec;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A job reads a table of an output on the workers. */
class OutputAsInputScenarioTest extends CoordinatorScenario {
  private static final int HOST_COUNT = 4;

  private final Map<String, String> inputOptions = new HashMap<>();
  private final Map<String, String> exportOptions = new HashMap<>();
  private MachineLocalDirectory disks;
  private JobView sourceJob;
  private String outputName = "out";

  @BeforeEach
  void completeJob(@TempDir Path root) throws IOException {
    startCluster(HOST_COUNT, 1L << 32);
    disks = new MachineLocalDirectory(root, cluster);
    sourceJob = awaitEnd(submitJob(workload.createSpec()));
  }

  @ParameterizedTest
  @ValueSource(strings = {"ranks", "ranks/part-*"})
  void aJobSkipsAMachineWithALowerGeneration(String table) throws IOException {
    exportResult();
    moveOutput(3, "out", "archive");
    cluster.listWorkers().get(3).losePower();
    exportResult();
    restartLastWorker();
    moveOutput(3, "archive", "out");
    Files.writeString(getOutput(3).resolve("ranks/part-99999.tsv"), "1\t1\n");

    assertReadsWholeTable(table);
  }

  @Test
  void aJobRefusesAHighestGenerationThatIsNotWhole() throws IOException {
    exportResult();
    moveOutput(3, "out", "archive");
    exportResult();
    moveOutput(3, "out", "rejected");
    moveOutput(3, "archive", "out");

    assertThat(runOnTable("ranks").getFailure().getMessage())
        .contains("[host-3] have a lower _GENERATION");
  }

  @Test
  void aJobSkipsAMachineThatMissedTheExport() {
    cluster.listWorkers().get(3).losePower();
    exportResult();
    restartLastWorker();

    assertReadsWholeTable("ranks");
  }

  @Test
  void aJobRefusesAnOutputThatAMachineHasLost() throws IOException {
    exportResult();
    moveOutput(3, "out", "archive");

    assertThat(runOnTable("ranks").getFailure().getMessage())
        .contains("does not exist on hosts [host-3]");
  }

  @Test
  void aJobReadsATableOfWhichAMachineHasNoPart() {
    cluster.listWorkers().get(3).losePower();
    sourceJob = awaitEnd(submitJob(workload.createSpec()));
    restartLastWorker();
    exportResult();

    assertThat(getOutput(3).resolve("ranks")).isEmptyDirectory();
    assertReadsWholeTable("ranks");
  }

  @ParameterizedTest
  @ValueSource(strings = {"runs/*/ranks", "runs/{1,2}/*/part-*", "links", "links/*/"})
  void aJobSkipsTheLowerGenerationOfEachOfSeveralOutputs(String location) throws IOException {
    exportResult("runs/1");
    exportResult("runs/2");
    moveOutput(3, "runs/1", "archive");
    cluster.listWorkers().get(3).losePower();
    exportResult("runs/1");
    restartLastWorker();
    moveOutput(3, "archive", "runs/1");
    // The first file by name would also define the schema.
    Files.writeString(disks.mountHost("host-3").resolve("runs/1/ranks/part-.tsv"), "1\t1\n");
    for (int host = 0; host < HOST_COUNT; host++) {
      Path links = Files.createDirectory(disks.mountHost("host-" + host).resolve("links"));
      Files.createSymbolicLink(links.resolve("a"), Path.of("../runs/1/ranks"));
      Files.createSymbolicLink(links.resolve("b"), Path.of("../runs/2/ranks"));
    }
    Files.createSymbolicLink(disks.mountHost("host-0").resolve("links/alias"), Path.of("b"));
    Files.createSymbolicLink(disks.mountHost("host-0").resolve("runs/0"), Path.of("2"));

    assertReadsTables(location, 2);
  }

  @Test
  void aJobRefusesAPartlyReplacedOutputAmongSeveral() throws IOException {
    exportResult("runs/1");
    exportResult("runs/2");
    moveOutput(3, "runs/2", "archive");
    exportResult("runs/2");
    moveOutput(3, "runs/2", "rejected");
    moveOutput(3, "archive", "runs/2");

    assertThat(runOnLocation("runs/*/ranks").getFailure().getMessage())
        .contains("runs/2", "[host-3] have a lower _GENERATION");

    for (int host = 0; host < HOST_COUNT; host++) {
      moveOutput(host, "runs/2/ranks", "runs/2/unselected");
    }
    assertThat(runOnLocation("runs/*/ranks").getFailure().getMessage()).contains("of the parts");
    assertReadsTables("runs/[1]/ranks", 1);
  }

  @ParameterizedTest
  @ValueSource(strings = {"runs/2", "runs/2/ranks"})
  void aJobRefusesAnIncompleteOutputAmongSeveral(String missingDirectory) throws IOException {
    exportResult("runs/1");
    exportResult("runs/2");
    moveOutput(3, missingDirectory, "archive");

    assertThat(runOnLocation("runs/*/ranks").getFailure().getMessage())
        .contains("runs/2", "ranks does not exist on hosts [host-3]");
  }

  @Test
  void aJobSkipsAMachineThatMissedOneOfSeveralExports() {
    exportResult("runs/1");
    cluster.listWorkers().get(3).losePower();
    exportResult("runs/2");
    restartLastWorker();

    assertReadsTables("runs/*/ranks", 2);
  }

  @Test
  void aJobReadsACopyThatOneMachineHasGathered(@TempDir Path copy) throws IOException {
    exportResult("runs/1");
    exportResult();
    gatherOutput(copy, "runs/2");

    assertReadsTables("runs/*/ranks", 2);
  }

  @Test
  void aJobRefusesATableWithADeletedPart() throws IOException {
    exportResult();
    deleteFirstPart(getOutput(3));

    assertRefusesLocation("out/ranks");
  }

  @Test
  void aJobRefusesAGatheredCopyThatLacksAPart(@TempDir Path copy) throws IOException {
    exportResult("runs/1");
    exportResult();
    deleteFirstPart(gatherOutput(copy, "runs/2"));

    assertRefusesLocation("runs/*/ranks");
  }

  @Test
  void aLookupSkipsAReplacedGenerationWhileTheHostsOfTheHighestAreDown() throws IOException {
    replaceOutputOnHostsThatStop();
    String replacedGeneration = readGeneration(0);

    JobView lookup = runLookup();

    assertThat(lookup.getSummary().getSchemasMap())
        .doesNotContainEntry(OutputLookup.GENERATION, replacedGeneration)
        .containsEntry(OutputLookup.GENERATION, readGeneration(2));
    assertThat(lookup.getSummary().getMetricsMap())
        .containsKey(OutputLookup.LACKS_CENTROIDS_METRIC);
  }

  /** Python's find_latest_output needs it, also for a PageRank that could start cold. */
  @Test
  void aLookupHasAJobFileWhileTheHostsOfTheHighestGenerationAreDown() throws IOException {
    replaceOutputOnHostsThatStop();

    assertThat(runLookup(getOutput(0) + "/job.json").getSummary().getSchemasMap())
        .containsKey(OutputLookup.JOB_JSON);
  }

  @Test
  void aJobRefusesAReplacedGenerationWhileTheHostsOfTheHighestAreDown() throws IOException {
    replaceOutputOnHostsThatStop();
    // Without a manifest, the job waits for the absent hosts and then fails.
    writeManifest(2);

    assertRefusesLocation("out/ranks");
  }

  @Test
  void aReplacedGenerationIsReadAsACopy() throws IOException {
    replaceOutputOnHostsThatStop();
    writeManifest(2);

    Files.writeString(getOutput(1).resolve("_INODE"), "0\n");
    assertReadsGenerationOfHost(0);
  }

  @Test
  void aReplacedGenerationIsReadAfterTheHostsOfTheHighestAreRemoved() throws IOException {
    replaceOutputOnHostsThatStop();
    writeManifest(2);

    for (String nodeId : List.of("worker-2", "worker-3")) {
      client.call(service -> service.removeWorker(nodeId).thenApply(_ -> nodeId));
    }

    assertReadsGenerationOfHost(0);
  }

  @Test
  void aLookupReportsTheHighestGenerationAfterTheReplacedOneIsDeleted() throws IOException {
    exportResult();
    startOnlyHostPair(2);
    sourceJob = awaitEnd(submitJob(workload.createSpec()));
    exportResult();
    cluster.listWorkers().forEach(SimulatedCluster.WorkerSlot::startIfStopped);
    simulator.runFor(Duration.ofSeconds(15));
    assertThat(getOutput(0)).doesNotExist();
    assertThat(getOutput(1)).doesNotExist();
    startOnlyHostPair(0);

    assertThat(runLookup().getSummary().getSchemasMap())
        .containsEntry(OutputLookup.GENERATION, readGeneration(2));
  }

  @Test
  void aLookupSkipsAReplacedGenerationAtAnotherRealPath() throws IOException {
    for (int host = 0; host < HOST_COUNT; host++) {
      Path target = getOutput(host).resolveSibling(host < 2 ? "sda" : "nvme0");
      Files.createSymbolicLink(target.resolveSibling("data"), Files.createDirectory(target));
    }
    outputName = "data/out";
    replaceOutputOnHostsThatStop();

    assertThat(runLookup().getSummary().getSchemasMap())
        .containsEntry(OutputLookup.GENERATION, readGeneration(2));
  }

  @Test
  void aLookupIgnoresAnAbsentHostThatJoinedAfterTheExport(@TempDir Path root) throws IOException {
    cluster.listNodes().forEach(SimulatedCluster.NodeSlot::losePower);
    createCluster(HOST_COUNT + 1, HOST_COUNT + 1, 1L << 32);
    disks = new MachineLocalDirectory(root, cluster);
    cluster.listCoordinators().forEach(SimulatedCluster.NodeSlot::startIfStopped);
    replaceOutputOnHostsThatStop();
    for (String nodeId : List.of("worker-2", "worker-3")) {
      client.call(service -> service.removeWorker(nodeId).thenApply(_ -> nodeId));
    }
    cluster.listWorkers().getLast().startIfStopped();
    simulator.runFor(Duration.ofSeconds(5));
    assertThat(runLookup().getSummary().getSchemasMap())
        .as("lookup while host-4 is up")
        .containsEntry(OutputLookup.GENERATION, readGeneration(0));
    startOnlyHostPair(0);

    assertThat(runLookup().getSummary().getSchemasMap())
        .containsEntry(OutputLookup.GENERATION, readGeneration(0));
  }

  @Test
  void aNightThatOnlyAbsentHostsHaveIsTheLatestAndStartsPageRankCold() throws IOException {
    exportResult("runs/1");
    startOnlyHostPair(2);
    sourceJob = awaitEnd(submitJob(workload.createSpec()));
    exportResult("runs/2");
    exportResult("other/3");
    startOnlyHostPair(0);
    String parent = disks.getPath() + "/runs";

    JobView lookup = runLookup(new OutputLookup(List.of(parent), false, "", true));
    JobView toTolerance = awaitEnd(submitJob(createWarmStartSpec("runs/2", Map.of())));
    JobView withRounds =
        awaitEnd(submitJob(createWarmStartSpec("runs/2", Map.of()).putParameters("rounds", "1")));

    assertThat(lookup.getSummary().getSchemasMap())
        .containsEntry(OutputLookup.LOCATION, parent + "/2/job.json")
        .containsEntry(OutputLookup.JOB_JSON, "{\"globalRounds\": 1}");
    assertThat(toTolerance.getFailure().getMessage()).isEmpty();
    assertThat(withRounds.hasFailure()).isTrue();
  }

  @Test
  void aLookupSkipsAGenerationThatADownloadOnAnAbsentHostHasReplaced() throws IOException {
    exportResult();
    for (int host = 0; host < HOST_COUNT; host++) {
      Files.write(getOutput(host).resolve("centroids.npy"), new byte[1]);
    }
    var lookup = new OutputLookup(List.of(getOutput(0).toString()), true);
    Instant exportTime = Instant.parse("2100-01-01T00:00:00Z");
    RecordDownload.Builder download =
        RecordDownload.newBuilder()
            .setGeneration(Long.parseLong(readGeneration(3)))
            .setExportMillis(exportTime.toEpochMilli());
    client.call(service -> service.recordDownload(download.build()).thenApply(_ -> download));
    Files.delete(getOutput(3).resolve("_GENERATION"));
    Files.writeString(
        getOutput(3).resolve("job.json"), ExportTimes.setSubmitTime("{\"id\": 1}", exportTime));

    startOnlyHostPair(0);
    JobView withoutDownload = runLookup(lookup);
    startOnlyHostPair(2);
    JobView withDownload = runLookup(lookup);

    assertThat(withoutDownload.getSummary().getSchemasMap())
        .containsEntry(OutputLookup.GENERATION, "0");
    assertThat(withoutDownload.getSummary().getMetricsMap())
        .containsKey(OutputLookup.LACKS_CENTROIDS_METRIC);
    assertThat(withDownload.getSummary().getSchemasMap())
        .containsEntry(OutputLookup.GENERATION, "0");
    assertThat(withDownload.getSummary().getMetricsMap())
        .doesNotContainKey(OutputLookup.LACKS_CENTROIDS_METRIC);
  }

  @Test
  void aLookupSkipsAnOutputThatWasDeletedOnAHostOfItsExport() throws IOException {
    startOnlyHostPair(2);
    sourceJob = awaitEnd(submitJob(workload.createSpec()));
    exportResult();
    moveOutput(2, "out", "deleted");
    startOnlyHostPair(1);

    assertThat(runLookup().getSummary().getSchemasMap()).doesNotContainKey(OutputLookup.GENERATION);
  }

  @Test
  void aGenerationThatWasRestoredOnAHostOfItsReplacementIsRead() throws IOException {
    startOnlyHostPair(0);
    sourceJob = awaitEnd(submitJob(workload.createSpec()));
    exportResult();
    writeManifest(2);
    moveOutput(1, "out", "archive");
    startOnlyHostPair(1);
    exportResult();
    startOnlyHostPair(0);
    moveOutput(1, "out", "rejected");
    moveOutput(1, "archive", "out");

    assertReadsGenerationOfHost(0);
  }

  @Test
  void aJobRefusesADeletedPartOnSharedStorage(@TempDir Path shared) throws IOException {
    exportResult(shared.resolve("out").toString());
    for (int host = 0; host < HOST_COUNT; host++) {
      Files.createSymbolicLink(getOutput(host), shared.resolve("out"));
    }
    assertReadsWholeTable("ranks");
    deleteFirstPart(shared.resolve("out"));

    assertThat(runOnTable("ranks/part-*").getFailure().getMessage())
        .contains("lacks 1 of the parts");
    assertThatThrownBy(() -> PartialOutputs.checkNoPartialOutput(shared + "/out/ranks"))
        .hasMessageContaining("lacks 1 of the parts");
  }

  @Test
  void aGlobOfCompressedPartsRefusesOnlyADeletedPart() throws IOException {
    exportResult();
    compressParts(getOutput(0));
    compressParts(getOutput(1));
    Path part = disks.getPath().relativize(listParts(getOutput(1)).getFirst());
    moveOutput(1, part.toString(), "deleted");
    assertRefusesLocation("out/ranks/*.gz");

    moveOutput(1, "deleted", part.toString());
    assertThat(runOnTable("ranks/*.gz").getFailure().getMessage()).isEmpty();
  }

  @Test
  void aJobRefusesATableThatNoHostHas(@TempDir Path copy) throws IOException {
    exportResult("runs/1");
    exportResult();
    Files.move(gatherOutput(copy, "runs/2").resolve("ranks"), copy.resolve("deleted"));

    assertThat(runOnLocation("runs/*/ranks").getFailure().getMessage()).contains("of the parts");
    assertReadsTables("runs/[1]/ranks", 1);
  }

  @Test
  void anUploadRefusesAnEmptyOrDeletedTable(@TempDir Path shared) throws IOException {
    exportResult(shared.resolve("1").toString());
    exportResult(shared.resolve("2").toString());
    String location = shared + "/*/ranks";
    PartialOutputs.checkNoPartialOutput(location);

    for (Path part : listParts(shared.resolve("2"))) {
      Files.delete(part);
    }
    assertThatThrownBy(() -> PartialOutputs.checkNoPartialOutput(location))
        .hasMessageContaining("of the parts");
    Files.delete(shared.resolve("2/ranks"));
    assertThatThrownBy(() -> PartialOutputs.checkNoPartialOutput(location))
        .hasMessageContaining("of the parts");
    PartialOutputs.checkNoPartialOutput(shared + "/*/components");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void aJobRefusesATruncatedPart(int rowCount, @TempDir Path copy) throws IOException {
    exportResult();
    Path output = gatherOutput(copy, "copy");
    Path part = listParts(output).getFirst();
    Files.write(part, Files.readAllLines(part).subList(0, rowCount));

    assertThatThrownBy(() -> PartialOutputs.checkNoPartialOutput(output + "/ranks"))
        .hasMessageContaining("lacks 1 of the parts");
    assertThat(runOnLocation("c*/ranks").getFailure().getMessage())
        .contains("lacks 1 of the parts");
  }

  @ParameterizedTest
  @CsvSource({".lock, 0", ".gz, 0", ".download, 1"})
  void aJobRefusesATruncatedOrDeletedPartWithASiblingFile(
      String suffix, int siblingRowCount, @TempDir Path copy) throws IOException {
    exportResult();
    Path output = gatherOutput(copy, "copy");
    Path part = listParts(output).getFirst();
    List<String> rows = Files.readAllLines(part);
    Files.write(Path.of(part + suffix), rows.subList(0, siblingRowCount));

    Files.write(part, rows.subList(0, 1));
    assertRefusesLocation("c*/ranks");
    disks.mountHost("host-0");
    Files.delete(part);
    assertThatThrownBy(() -> PartialOutputs.checkNoPartialOutput(output + "/ranks"))
        .hasMessageContaining("lacks 1 of the parts");
    assertRefusesLocation("c*/ranks");
  }

  @Test
  void aWarmStartSkipsATruncatedParquetPart() throws IOException {
    exportOptions.put(ExportOptions.FORMAT, "parquet");
    exportResult();
    Path part = listParts(getOutput(3)).getFirst();
    byte[] content = Files.readAllBytes(part);
    Files.write(part, Arrays.copyOf(content, content.length / 2));

    JobView job = awaitEnd(submitJob(createWarmStartSpec("out", Map.of())));

    assertThat(job.getFailure().getMessage()).isEmpty();
  }

  @Test
  void aWarmStartWhosePartsAreAllTruncatedStartsCold() throws IOException {
    exportOptions.put(ExportOptions.FORMAT, "parquet");
    exportResult();
    for (int host = 0; host < HOST_COUNT; host++) {
      for (Path part : listParts(getOutput(host))) {
        Files.writeString(part, "PAR1");
      }
    }

    JobView job = awaitEnd(submitJob(createWarmStartSpec("out", Map.of())));

    assertThat(job.getFailure().getMessage()).isEmpty();
  }

  @Test
  void aJobReadsTheRemainingPartsOnRequest() throws IOException {
    exportResult();
    deleteFirstPart(getOutput(3));
    String part = "ranks/" + getOutput(0).resolve("ranks").toFile().list()[0];

    assertThat(runOnTable(part).getFailure().getMessage()).isEmpty();
    assertThat(runOnTable(part + "*").getFailure().getMessage()).isEmpty();
    int partCount = Files.readAllLines(getOutput(0).resolve("_GENERATION_PARTS")).size();
    for (String fileCount : List.of("any", Integer.toString(partCount))) {
      inputOptions.put("file-count", fileCount);
      assertRefusesLocation("out/ranks");
    }
    inputOptions.put("file-count", Integer.toString(partCount - 1));
    assertThat(runOnTable("ranks").getFailure().getMessage()).isEmpty();
    inputOptions.clear();
    writeManifest(HOST_COUNT);
    assertThat(runOnTable("ranks").getFailure().getMessage()).isEmpty();
    inputOptions.put("file-count", "any");
    assertThat(runOnLocation("o*/ranks").getFailure().getMessage()).isEmpty();
  }

  @Test
  void aJobReadsAnOutputWithoutAListOfParts() throws IOException {
    exportResult();
    long vertexCount = (long) sourceJob.getSummary().getMetricsOrThrow("vertexCount");
    for (int host = 0; host < HOST_COUNT; host++) {
      Files.delete(getOutput(host).resolve("_GENERATION_PARTS"));
      Files.writeString(
          getOutput(host).resolve("job.json"), "{\"vertexCount\": " + vertexCount + "}");
    }

    assertReadsWholeTable("ranks");
  }

  private JobView runLookup() {
    return runLookup(getOutput(0).toString());
  }

  private JobView runLookup(String location) {
    return runLookup(new OutputLookup(List.of(location), false));
  }

  private JobView runLookup(OutputLookup lookup) {
    InputSpec.Builder input =
        InputSpec.newBuilder()
            .setLocation(lookup.locations().getFirst())
            .putAllOptions(lookup.toOptions());
    return awaitEnd(submitJob(JobSpec.newBuilder().setListingOnly(true).setInput(input)));
  }

  private String readGeneration(int host) throws IOException {
    return Files.readString(getOutput(host).resolve("_GENERATION")).strip();
  }

  private void assertReadsGenerationOfHost(int host) throws IOException {
    assertThat(runLookup().getSummary().getSchemasMap())
        .containsEntry(OutputLookup.GENERATION, readGeneration(host));
    assertReadsWholeTable("ranks");
  }

  private void writeManifest(int hostCount) throws IOException {
    List<String> names = new ArrayList<>();
    for (int host = 0; host < hostCount; host++) {
      names.addAll(List.of(getOutput(host).resolve("ranks").toFile().list()));
    }
    Files.write(getOutput(0).resolve("ranks/_MANIFEST"), names);
  }

  private void replaceOutputOnHostsThatStop() {
    for (int firstHost : List.of(0, 2)) {
      startOnlyHostPair(firstHost);
      sourceJob = awaitEnd(submitJob(workload.createSpec()));
      exportResult();
    }
    startOnlyHostPair(0);
  }

  private void startOnlyHostPair(int firstHost) {
    cluster.listWorkers().forEach(SimulatedCluster.WorkerSlot::losePower);
    cluster.listWorkers().get(firstHost).startIfStopped();
    cluster.listWorkers().get(firstHost + 1).startIfStopped();
    simulator.runFor(Duration.ofSeconds(15));
  }

  private void assertRefusesLocation(String location) {
    JobView job = runOnLocation(location);
    assertThat(job.hasFailure())
        .as(
            "failure of a job with inputRowCount %s and %s rows per table",
            job.getSummary().getMetricsOrDefault("inputRowCount", 0),
            sourceJob.getSummary().getMetricsOrThrow("vertexCount"))
        .isTrue();
  }

  private static void deleteFirstPart(Path output) throws IOException {
    Files.delete(listParts(output).getFirst());
  }

  private static List<Path> listParts(Path output) throws IOException {
    try (Stream<Path> parts = Files.list(output.resolve("ranks"))) {
      return parts.sorted().toList();
    }
  }

  private static void compressParts(Path output) throws IOException {
    for (Path part : listParts(output)) {
      try (var compressed = new GZIPOutputStream(Files.newOutputStream(Path.of(part + ".gz")))) {
        Files.copy(part, compressed);
      }
      Files.delete(part);
    }
  }

  private Path gatherOutput(Path copy, String destination) throws IOException {
    Files.createDirectories(copy.resolve("out/ranks"));
    for (int host = 0; host < HOST_COUNT; host++) {
      try (Stream<Path> paths = Files.walk(getOutput(host))) {
        for (Path file : paths.filter(Files::isRegularFile).toList()) {
          Files.copy(file, copy.resolve(disks.getPath().relativize(file)), REPLACE_EXISTING);
        }
      }
    }
    return Files.move(copy.resolve("out"), disks.mountHost("host-0").resolve(destination));
  }

  @ParameterizedTest
  @ValueSource(strings = {"out/ranks", "out/*/part-*", "o*/ranks"})
  void aJobRefusesAPartWithoutAGeneration(String location) throws IOException {
    cluster.listWorkers().get(3).losePower();
    exportResult();
    restartLastWorker();
    Path table = Files.createDirectories(getOutput(3).resolve("ranks"));
    Files.writeString(table.resolve("part-99999.tsv"), "1\t1\n");

    assertThat(runOnLocation(location).getFailure().getMessage())
        .contains("other files at that path without a _GENERATION");
  }

  @ParameterizedTest
  @ValueSource(strings = {"out/ranks", "out/*/part-*"})
  void aJobRefusesAnEmptyDirectoryOnAHostOfTheExport(String location) throws IOException {
    exportResult();
    moveOutput(3, "out", "archive");
    Files.createDirectories(getOutput(3).resolve("ranks"));

    assertThat(runOnLocation(location).getFailure().getMessage())
        .contains("does not exist on hosts [host-3]");
  }

  @Test
  void aJobRefusesAnOutputWithAHostOutsideTheCluster() throws IOException {
    exportResult();
    writeExportHosts("host-0\nhost-1\nhost-2\nhost-3\nhost-4\n");
    for (int host = 0; host < HOST_COUNT; host++) {
      Files.delete(getOutput(host).resolve("_GENERATION_PARTS"));
    }
    inputOptions.put("file-count", "any");

    assertThat(runOnTable("ranks").getFailure().getMessage())
        .contains("does not exist on hosts [host-4]");
  }

  @ParameterizedTest
  @ValueSource(strings = {"host-0\nhost-1\nhost-2\nformer-name\n", ""})
  void aJobReadsAnOutputWithRenamedOrUnknownHosts(String exportHosts) throws IOException {
    exportResult();
    writeExportHosts(exportHosts);

    assertReadsWholeTable("ranks");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aJobReadsPartsThatWereRestoredWithoutAGeneration(boolean hasManifest) throws IOException {
    exportResult();
    moveOutput(3, "out", "archive");
    Files.createDirectory(getOutput(3));
    moveOutput(3, "archive/ranks", "out/ranks");
    if (hasManifest) {
      writeManifest(HOST_COUNT);
    } else {
      int partCount = Files.readAllLines(getOutput(0).resolve("_GENERATION_PARTS")).size();
      inputOptions.put("file-count", Integer.toString(partCount));
    }

    assertReadsWholeTable("ranks");
  }

  @Test
  void aTableOfOnlyALowerGenerationDoesNotTriggerAnUpload() throws IOException {
    exportResult();
    moveOutput(3, "out", "archive");
    cluster.listWorkers().get(3).losePower();
    exportResult();
    restartLastWorker();
    moveOutput(3, "archive", "out");
    moveOutput(3, "out/ranks", "out/components");

    assertThat(runOnTable("components").getFailure().getKind())
        .isEqualTo(FailureKind.FAILURE_KIND_INVALID_INPUT);
  }

  @Test
  void aWarmStartSkipsAFileBesideTheRanks() throws IOException {
    exportResult();
    Files.writeString(getOutput(1).resolve("report.txt"), "finished\n");

    JobView job = awaitEnd(submitJob(createWarmStartSpec("out", Map.of())));

    assertThat(job.getFailure().getMessage()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"out/moved", "moved", "out/.hidden"})
  void aWarmStartFollowsALinkToItsRanks(String target) throws IOException {
    exportResult();
    for (int host = 0; host < HOST_COUNT; host++) {
      moveOutput(host, "out/ranks", target);
      Files.createSymbolicLink(getOutput(host).resolve("ranks"), Path.of("..", target));
    }

    JobView job = awaitEnd(submitJob(createWarmStartSpec("out", Map.of())));

    assertThat(job.getFailure().getMessage()).isEmpty();
  }

  @Test
  void aWarmStartWithRoundsFollowsALinkThatOnlyOneHostHas() throws IOException {
    exportResult();
    moveOutput(1, "out/ranks", "out/moved");
    Files.createSymbolicLink(getOutput(1).resolve("ranks"), Path.of("moved"));

    JobView job =
        awaitEnd(submitJob(createWarmStartSpec("out", Map.of()).putParameters("rounds", "1")));

    assertThat(job.getFailure().getMessage()).isEmpty();
  }

  @Test
  void aWarmStartWithRoundsFromATableWithAManifestNeedsNoAbsentHost(@TempDir Path directory)
      throws IOException {
    assertWarmStartUsesManifest(
        createWarmStartSpec("out/ranks", ReadOptions.RESULT_TABLE_OPTIONS), directory);
  }

  @Test
  void aWarmStartWithRoundsFromAnOutputUsesTheManifestOfItsRanks(@TempDir Path directory)
      throws IOException {
    assertWarmStartUsesManifest(createWarmStartSpec("out", Map.of()), directory);
  }

  private void assertWarmStartUsesManifest(JobSpec.Builder spec, Path transferDirectory)
      throws IOException {
    exportResult();
    for (Path part : listParts(getOutput(3))) {
      Path transferFile = Files.move(part, transferDirectory.resolve(part.getFileName()));
      disks.mountHost("host-0");
      Files.move(transferFile, part);
      disks.mountHost("host-3");
    }
    writeManifest(3);
    cluster.listWorkers().get(3).losePower();

    JobView job = awaitEnd(submitJob(spec.putParameters("rounds", "1")));

    assertThat(job.getFailure().getMessage()).isEmpty();
  }

  @Test
  void aWarmStartSkipsAFileOnAHostWithoutTheOutput() throws IOException {
    cluster.listWorkers().get(3).losePower();
    exportResult();
    restartLastWorker();
    Files.writeString(Files.createDirectories(getOutput(3)).resolve("report.txt"), "finished\n");

    JobView job = awaitEnd(submitJob(createWarmStartSpec("out", Map.of())));

    assertThat(job.getFailure().getMessage()).isEmpty();
  }

  @Test
  void aJobReadsAnEarlierReleasesTableOfWhichAMachineHasNoPart() throws IOException {
    for (int host = 0; host < HOST_COUNT; host++) {
      Files.writeString(
          Files.createDirectories(getOutput(host)).resolve("job.json"), "{\"vertexCount\": 2}");
    }
    Path table = Files.createDirectory(getOutput(0).resolve("ranks"));
    Files.writeString(table.resolve("part-00000.tsv"), "1\t0.5\n2\t0.5\n");

    assertThat(runOnTable("ranks").getFailure().getMessage()).isEmpty();
  }

  @Test
  void aWarmStartSkipsFilesWithoutAGeneration() throws IOException {
    exportResult();
    moveOutput(3, "out", "archive");
    String partName = getOutput(0).resolve("ranks").toFile().list()[0];
    Path table = Files.createDirectories(getOutput(3).resolve("ranks"));
    Files.writeString(table.resolve(partName), "1\t1\n");
    Files.writeString(table.resolve("part-99999.tsv"), "1\t1\n1\t1\n");
    var options = ReadOptions.RESULT_TABLE_OPTIONS;

    JobView toTolerance = awaitEnd(submitJob(createWarmStartSpec("out/ranks", options)));
    JobView withRounds =
        awaitEnd(submitJob(createWarmStartSpec("out/ranks", options).putParameters("rounds", "1")));

    assertThat(toTolerance.getFailure().getMessage()).isEmpty();
    assertThat(withRounds.getFailure().getMessage()).contains("has different content");
  }

  @Test
  void aKeyedRetryMayNameTheOutputInsteadOfItsRanks() {
    exportResult();
    JobSpec.Builder table = createWarmStartSpec("out/ranks", ReadOptions.RESULT_TABLE_OPTIONS);
    JobView first = awaitEnd(submitJob(table.setIdempotencyKey("night")));

    JobView retry =
        awaitEnd(submitJob(createWarmStartSpec("out", Map.of()).setIdempotencyKey("night")));

    assertThat(retry.getId()).isEqualTo(first.getId());
  }

  @Test
  void anOutputOnSharedStorageNeedsOnlyOneHost(@TempDir Path shared) throws IOException {
    exportResult(shared.resolve("out").toString());

    assertThat(Files.readAllLines(shared.resolve("out/_GENERATION_HOSTS"))).hasSize(1);
    PartialOutputs.checkNoPartialOutput(shared.resolve("out/ranks").toString());
  }

  private JobSpec.Builder createWarmStartSpec(String location, Map<String, String> options) {
    return workload
        .createSpec()
        .putVertexValues(
            "warm-start",
            InputSpec.newBuilder()
                .setLocation(disks.getPath() + "/" + location)
                .putAllOptions(options)
                .build());
  }

  private void writeExportHosts(String lines) throws IOException {
    for (int host = 0; host < HOST_COUNT; host++) {
      Files.writeString(getOutput(host).resolve("_GENERATION_HOSTS"), lines);
    }
  }

  private void assertReadsWholeTable(String table) {
    assertHasRowsOfTables(runOnTable(table), 1);
  }

  /** A location above an output is no evidence, since an absent host may have another output. */
  private void assertReadsTables(String location, int tableCount) {
    assertThat(runOnLocation(location).getFailure().getMessage()).contains("has no evidence");
    inputOptions.put("file-count", "any");
    assertHasRowsOfTables(runOnLocation(location), tableCount);
    inputOptions.remove("file-count");
  }

  private void assertHasRowsOfTables(JobView job, int tableCount) {
    assertThat(job.getFailure().getMessage()).isEmpty();
    assertThat(job.getSummary().getMetricsOrThrow("inputRowCount"))
        .isEqualTo(tableCount * sourceJob.getSummary().getMetricsOrThrow("vertexCount"));
  }

  private JobView runOnTable(String table) {
    return runOnLocation("out/" + table);
  }

  private JobView runOnLocation(String location) {
    return awaitEnd(
        submitJob(
            workload
                .createSpec()
                .setInput(
                    InputSpec.newBuilder()
                        .setLocation(disks.getPath() + "/" + location)
                        .putAllOptions(inputOptions)
                        .putOptions("ids", "string")
                        .putOptions("header", "false"))));
  }

  private void restartLastWorker() {
    cluster.listWorkers().get(3).startIfStopped();
    simulator.runFor(Duration.ofSeconds(5));
  }

  private Path getOutput(int host) {
    return disks.mountHost("host-" + host).resolve(outputName);
  }

  private void moveOutput(int host, String source, String destination) throws IOException {
    Files.move(getOutput(host).resolveSibling(source), getOutput(host).resolveSibling(destination));
  }

  private void exportResult() {
    exportResult(outputName);
  }

  private void exportResult(String location) {
    ExportSpec.Builder export =
        ExportSpec.newBuilder()
            .setSourceJobId(sourceJob.getId())
            .setLocation(disks.getPath().resolve(location).toString())
            .putAllOptions(exportOptions)
            .putOptions(ExportOptions.OVERWRITE, "true")
            .putOptions(ExportOptions.JOB_JSON, "{\"globalRounds\": 1}")
            .putOptions(ExportOptions.ON_WORKERS, "true");
    assertThat(awaitEnd(submitJob(JobSpec.newBuilder().setExport(export))).hasFailure()).isFalse();
  }
}
