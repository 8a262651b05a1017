package io.stagger.testing.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.stagger.coordinator.proto.JobView;
import io.stagger.formats.output.ExportOptions;
import io.stagger.transport.proto.ExportSpec;
import io.stagger.transport.proto.JobSpec;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The list of parts proves that an input inside one output on the workers is complete. */
class OutputEvidenceScenarioTest extends ShardScenario {
  private List<String> partLines;

  @BeforeEach
  void exportRanks() throws IOException {
    ExportSpec.Builder export =
        ExportSpec.newBuilder()
            .setSourceJobId(awaitEnd(submitJob(workload.createSpec())).getId())
            .setLocation(shards.getPath() + "/out")
            .putAllOptions(Map.of(ExportOptions.ON_WORKERS, "true", ExportOptions.JOB_JSON, "{}"));
    assertThat(awaitEnd(submitJob(JobSpec.newBuilder().setExport(export))).hasFailure()).isFalse();
    partLines = Files.readAllLines(getPath(0, "out/_GENERATION_PARTS"));
  }

  @Test
  void copiedPartsReplaceTheirHost() throws IOException {
    for (String line : partLines) {
      String name = "out/" + line.split("\t", -1)[0];
      if (line.contains("\thost-2\t")) {
        writeFile(0, name, Files.readString(getPath(2, name)));
      }
    }
    stopHost(2);

    assertThat(readTable(createSpec("/out/ranks")).getSummary().getInputEvidenceMap())
        .containsEntry("input", "output-parts");
  }

  @ParameterizedTest
  @ValueSource(strings = {"added.tsv", "part-99999.tsv", "backup/part-00000.tsv"})
  void anAddedFileVoidsTheEvidence(String name) throws IOException {
    writeFile(1, "out/ranks/" + name, "1\t1\n");

    assertThat(readTable(createSpec("/out/ranks")).getFailure().getMessage())
        .contains("has no evidence");
  }

  @Test
  void aCountDoesNotExcuseATruncatedPart() throws IOException {
    String[] fields = partLines.getFirst().split("\t", -1);
    Path part = shards.mountHost(fields[1]).resolve("out").resolve(fields[0]);
    Files.writeString(part, "1\t1\n");

    assertThat(readTable(createSpec("/out/ranks", partLines.size())).getFailure().getMessage())
        .contains(fields[0] + " is shorter than");
  }

  private JobView readTable(JobSpec.Builder spec) {
    spec.getInputBuilder().putAllOptions(Map.of("ids", "string", "header", "false"));
    return awaitEnd(submitJob(spec));
  }
}
