package io.stagger.worker.graphimport;

import static org.assertj.core.api.Assertions.assertThat;

import io.stagger.formats.ReadOptions;
import io.stagger.transport.proto.InputSpec;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The counts of rows that several workers have read. */
class InputRowsTest {
  private static final String MATRIX_HEAD =
      "%%MatrixMarket matrix coordinate pattern general\n3 3 300\n";
  private static final String CYCLE = "1 2\n2 3\n3 1\n";

  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(strings = {"a.mtx", "b.mtx"})
  void rejectsATruncatedMatrixMarketFileBesideAnother(String truncatedName) throws IOException {
    Files.writeString(directory.resolve("a.mtx"), MATRIX_HEAD + CYCLE.repeat(100));
    Files.writeString(directory.resolve("b.mtx"), MATRIX_HEAD + CYCLE.repeat(100));
    assertThat(createFixture(directory).importGraph().getSummary().getMetricsMap())
        .containsEntry("edgeCount", 600.0);
    Files.writeString(directory.resolve(truncatedName), MATRIX_HEAD + CYCLE.repeat(99));
    ImportFixture fixture = createFixture(directory);

    fixture.startImport();

    assertThat(fixture.harness.awaitFailure().getMessage())
        .contains(truncatedName + ": the file declares 300 entries, but has 297");
  }

  @ParameterizedTest
  @ValueSource(strings = {"integer", "string"})
  void readsThePartsOfASplitMatrixMarketFile(String idType) throws IOException {
    // Each thread reuses its batch.
    Files.writeString(
        directory.resolve("xaa"), MATRIX_HEAD.replace("300", "60000") + CYCLE.repeat(10));
    Files.writeString(directory.resolve("xab"), CYCLE.repeat(19_990));
    ImportFixture fixture = new ImportFixture(directory, 3, 2);
    fixture.spec.getInputBuilder().putOptions("ids", idType);

    assertThat(fixture.importGraph().getSummary().getMetricsMap())
        .containsEntry("edgeCount", 60_000.0);
  }

  @Test
  void rejectsATruncatedMatrixMarketFileBesideEdgesOutsideItsMatrix() throws IOException {
    Files.writeString(directory.resolve("a.mtx"), MATRIX_HEAD + CYCLE.repeat(10));
    Files.writeString(directory.resolve("b"), CYCLE.repeat(89) + "1 2\n2 4\n3 1\n");
    ImportFixture fixture = createFixture(directory);

    fixture.startImport();

    assertThat(fixture.harness.awaitFailure().getMessage())
        .contains("a.mtx: the file declares 300 entries, but has 30");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void countsTheStringIdsOfAWarmStartForAGraphOfIntegersAsUnmatched(boolean isResultTable)
      throws IOException {
    Path ranks =
        Files.writeString(directory.resolve("ranks"), "1\t0.5\n02\t0.25\nx\t0.125\n9\t0.125\n");
    InputSpec warmStart =
        ImportFixture.createInput(ranks).toBuilder()
            .putAllOptions(isResultTable ? ReadOptions.RESULT_TABLE_OPTIONS : Map.of())
            .build();
    ImportFixture fixture = createFixture(Files.writeString(directory.resolve("edges"), CYCLE));
    fixture.spec.putVertexValues("warm-start", warmStart).setWarmStartIsHint(true);

    assertThat(fixture.importAndJoin().getSummary().getMetricsMap())
        .containsEntry("warm-start.matchedCount", 1.0)
        .containsEntry("warm-start.unmatchedCount", 3.0);
  }

  @Test
  void addsAVertexThatDiffersFromAnotherInLetterCase() throws IOException {
    ImportFixture fixture =
        createFixture(Files.writeString(directory.resolve("edges"), "src dst\nann bob\n"));
    fixture.spec.setVertexList(
        ImportFixture.createInput(
            Files.writeString(directory.resolve("vertices"), "id\nANN\nbob\n")));

    assertThat(fixture.importGraph().getSummary().getMetricsMap())
        .containsEntry("vertexCount", 3.0);
  }

  private static ImportFixture createFixture(Path input) {
    ImportFixture fixture = new ImportFixture(input, 3, 2);
    fixture.spec.putTuning("split-bytes", "8");
    return fixture;
  }
}
