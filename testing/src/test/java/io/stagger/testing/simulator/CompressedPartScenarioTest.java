package io.stagger.testing.simulator;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.stagger.formats.output.ExportOptions;
import io.stagger.transport.proto.ExportSpec;
import io.stagger.transport.proto.InputSpec;
import io.stagger.transport.proto.JobSpec;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.stream.Stream;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A part of an output on the workers is both compressed and truncated. */
class CompressedPartScenarioTest extends CoordinatorScenario {
  private Path output;
  private Path part;

  @BeforeEach
  void exportRanks(@TempDir Path root) throws IOException {
    startCluster(2, 1L << 32);
    var disks = new MachineLocalDirectory(root, cluster);
    output = disks.getPath().resolve("out");
    ExportSpec.Builder export =
        ExportSpec.newBuilder()
            .setSourceJobId(awaitEnd(submitJob(workload.createSpec())).getId())
            .setLocation(output.toString())
            .putOptions(ExportOptions.JOB_JSON, "{\"globalRounds\": 1}")
            .putOptions(ExportOptions.ON_WORKERS, "true");
    assertThat(awaitEnd(submitJob(JobSpec.newBuilder().setExport(export))).hasFailure()).isFalse();
    try (Stream<Path> parts = Files.list(disks.mountHost("host-1").resolve("out/ranks"))) {
      part = parts.min(Path::compareTo).orElseThrow();
    }
  }

  @Test
  void aJobRefusesAPartThatWasTruncatedBeforeItsCompression() throws IOException {
    writeCompressedPart(Files.readAllLines(part).getFirst() + "\n");
    InputSpec.Builder input =
        InputSpec.newBuilder()
            .setLocation(output + "/ranks")
            .putOptions("ids", "string")
            .putOptions("header", "false");

    String jobId = submitJob(workload.createSpec().setInput(input));

    assertThat(awaitEnd(jobId).getFailure().getMessage()).contains("lacks 1 of the parts");
  }

  @Test
  void aWarmStartSkipsAPartThatWasTruncatedAfterItsCompression() throws IOException {
    Path compressed = writeCompressedPart(Files.readString(part));
    byte[] bytes = Files.readAllBytes(compressed);
    Files.write(compressed, Arrays.copyOf(bytes, bytes.length / 2));
    InputSpec warmStart = InputSpec.newBuilder().setLocation(output.toString()).build();

    assertCompletesCorrectly(
        submitJob(workload.createSpec().putVertexValues("warm-start", warmStart)));
  }

  @Test
  void aWarmStartSkipsACorruptGzipPartWithAnIntactTrailer() throws IOException {
    Path compressed = writeCompressedPart(Files.readString(part));
    byte[] bytes = Files.readAllBytes(compressed);
    Arrays.fill(bytes, bytes.length / 3, bytes.length / 2, (byte) 0);
    Files.write(compressed, bytes);
    InputSpec warmStart = InputSpec.newBuilder().setLocation(output.toString()).build();

    assertCompletesCorrectly(
        submitJob(workload.createSpec().putVertexValues("warm-start", warmStart)));
  }

  @Test
  void aWarmStartSkipsATruncatedTextPartWithoutAListOfParts() throws IOException {
    String text = Files.readString(part);
    Files.writeString(part, text.substring(0, text.lastIndexOf('\t')));
    Files.delete(output.resolve("_GENERATION_PARTS"));
    InputSpec warmStart = InputSpec.newBuilder().setLocation(output.toString()).build();

    assertCompletesCorrectly(
        submitJob(workload.createSpec().putVertexValues("warm-start", warmStart)));
  }

  private Path writeCompressedPart(String content) throws IOException {
    Path compressed = Path.of(part + ".gz");
    try (var stream = new GZIPOutputStream(Files.newOutputStream(compressed))) {
      stream.write(content.getBytes(UTF_8));
    }
    Files.delete(part);
    return compressed;
  }
}
