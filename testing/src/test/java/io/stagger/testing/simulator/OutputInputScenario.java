package io.stagger.testing.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.stagger.coordinator.proto.JobView;
import io.stagger.transport.proto.InputSpec;
import io.stagger.transport.proto.JobSpec;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;

/** Four hosts have a PageRank result to export, by default to {@code out}, and to read again. */
abstract class OutputInputScenario extends OutputScenario {
  static final int HOST_COUNT = 4;

  final Map<String, String> inputOptions = new HashMap<>();
  JobView sourceJob;

  @BeforeEach
  void completeJob(@TempDir Path root) throws IOException {
    startHosts(HOST_COUNT, HOST_COUNT, root);
    sourceJob = awaitEnd(submitJob(workload.createSpec()));
  }

  void exportResult() {
    exportResult("out");
  }

  void exportResult(String name) {
    exportJob(sourceJob.getId(), name);
  }

  Path getOutput(int host) {
    return getPath(host, "out");
  }

  void writeManifest(int hostCount) throws IOException {
    List<String> names = new ArrayList<>();
    for (int host = 0; host < hostCount; host++) {
      names.addAll(List.of(getOutput(host).resolve("ranks").toFile().list()));
    }
    Files.write(getOutput(0).resolve("ranks/_MANIFEST"), names);
  }

  void assertLacksPart(String location) {
    assertRefusesLocation(location, "lacks 1 of the parts");
  }

  /** Names the cause, since a glob over whole outputs also fails, for its lack of evidence. */
  void assertRefusesLocation(String location, String expectedText) {
    assertThat(runOnLocation(location).getFailure().getMessage()).contains(expectedText);
    inputOptions.put("file-count", "any");
    assertThat(runOnLocation(location).getFailure().getMessage()).contains(expectedText);
    inputOptions.remove("file-count");
  }

  static List<Path> listParts(Path output) throws IOException {
    try (Stream<Path> parts = Files.list(output.resolve("ranks"))) {
      return parts.sorted().toList();
    }
  }

  JobSpec.Builder createWarmStartSpec(String location, Map<String, String> options) {
    return workload
        .createSpec()
        .putVertexValues(
            "warm-start",
            InputSpec.newBuilder()
                .setLocation(disks.getPath() + "/" + location)
                .putAllOptions(options)
                .build());
  }

  void assertReadsWholeTable(String table) {
    assertHasRowsOfTables(runOnTable(table), 1);
  }

  /** A location above an output is no evidence, since an absent host may have another output. */
  void assertReadsTables(String location, int tableCount) {
    assertThat(runOnLocation(location).getFailure().getMessage()).contains("has no evidence");
    inputOptions.put("file-count", "any");
    assertHasRowsOfTables(runOnLocation(location), tableCount);
    inputOptions.remove("file-count");
  }

  void assertHasRowsOfTables(JobView job, int tableCount) {
    assertThat(job.getFailure().getMessage()).isEmpty();
    assertThat(job.getSummary().getMetricsOrThrow("inputRowCount"))
        .isEqualTo(tableCount * sourceJob.getSummary().getMetricsOrThrow("vertexCount"));
  }

  JobView runOnTable(String table) {
    return runOnLocation("out/" + table);
  }

  JobView runOnLocation(String location) {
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

  void restartLastWorker() {
    cluster.listWorkers().get(3).startIfStopped();
    simulator.runFor(Duration.ofSeconds(5));
  }
}
