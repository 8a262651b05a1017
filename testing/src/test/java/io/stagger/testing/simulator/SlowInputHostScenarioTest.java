package io.stagger.testing.simulator;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import io.stagger.coordinator.proto.JobState;
import io.stagger.coordinator.proto.JobView;
import io.stagger.testing.simulator.SimulatedCluster.NodeSlot;
import io.stagger.transport.proto.JobSpec;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.cartesian.CartesianTest;

/** A host with a slow link has an equal share of the input files, and the only copy of one. */
class SlowInputHostScenarioTest extends ShortageScenario {
  private static final int HOST_COUNT = 4;
  private static final int FILE_COUNT = 64;
  private static final int NPY_HEADER_BYTES = 128;
  private static final long NANOS_PER_BYTE = 400_000;

  @TempDir Path root;

  @CartesianTest
  void aJobWaitsOnlyForThatFile(
      @CartesianTest.Values(booleans = {false, true}) boolean isGraph,
      @CartesianTest.Values(ints = {0, 2}) int slowIndex)
      throws IOException {
    createCluster(HOST_COUNT, HOST_COUNT, LARGE_MEMORY_BYTES);
    cluster.listNodes().forEach(NodeSlot::startIfStopped);
    Workload source =
        isGraph ? new PageRankWorkload(root, simulator.createRandom(), 40_000) : kMeans;
    JobSpec.Builder spec = source.createSpec().putTuning("split-bytes", "1000");
    Path input = Path.of(spec.getInput().getLocation());
    MachineLocalDirectory directory = new MachineLocalDirectory(root, cluster);
    for (int file = 0; file < FILE_COUNT; file++) {
      byte[] content = isGraph ? sliceEdges(input, file) : slicePoints(input, file);
      for (int copy = 0; copy < (file == slowIndex ? 1 : 2); copy++) {
        Path mounted = directory.mountHost(getHost((file + copy) % HOST_COUNT));
        Files.write(
            mounted.resolve("part-%02d.%s".formatted(file, isGraph ? "txt" : "npy")), content);
      }
    }
    spec.getInputBuilder()
        .setLocation(directory.getPath().toString())
        .putOptions("file-count", "" + FILE_COUNT);
    simulator.runFor(Duration.ofSeconds(3));
    cluster.getNetwork().setLinkNanosPerByte(getHost(slowIndex), NANOS_PER_BYTE);
    long startNanos = simulator.nanoTime();

    JobView ended = awaitEnd(submitJob(isGraph ? spec : attachCentroids(spec)));

    assertThat(ended.getState())
        .as("%s", ended.getFailure())
        .isEqualTo(JobState.JOB_STATE_COMPLETE);
    assertThat(simulator.nanoTime() - startNanos)
        .isLessThan(Files.size(input) / HOST_COUNT * NANOS_PER_BYTE / 2);
    source.checkFinalResult(client.readRound(ended.getId(), false));
  }

  private String getHost(int index) {
    return cluster.listWorkers().get(index).getHost();
  }

  private static byte[] sliceEdges(Path input, int file) throws IOException {
    List<String> lines = Files.readAllLines(input);
    int count = lines.size();
    return (String.join(
                "\n", lines.subList(count * file / FILE_COUNT, count * (file + 1) / FILE_COUNT))
            + "\n")
        .getBytes(US_ASCII);
  }

  private static byte[] slicePoints(Path input, int file) throws IOException {
    byte[] bytes = Files.readAllBytes(input);
    MatchResult shape =
        Pattern.compile("\\((\\d+),")
            .matcher(new String(bytes, 0, NPY_HEADER_BYTES, US_ASCII))
            .results()
            .findFirst()
            .orElseThrow();
    int count = Integer.parseInt(shape.group(1));
    int rowBytes = (bytes.length - NPY_HEADER_BYTES) / count;
    int firstRow = count * file / FILE_COUNT;
    int rowCount = count * (file + 1) / FILE_COUNT - firstRow;
    String rowCountText = "" + rowCount;
    return ByteBuffer.allocate(NPY_HEADER_BYTES + rowCount * rowBytes)
        .put(bytes, 0, NPY_HEADER_BYTES)
        .put(
            shape.start(1),
            (" ".repeat(shape.group(1).length() - rowCountText.length()) + rowCountText)
                .getBytes(US_ASCII))
        .put(bytes, NPY_HEADER_BYTES + firstRow * rowBytes, rowCount * rowBytes)
        .array();
  }
}
