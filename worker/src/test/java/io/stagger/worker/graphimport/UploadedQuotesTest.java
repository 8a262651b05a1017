package io.stagger.worker.graphimport;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.stagger.formats.ReadOptions;
import io.stagger.formats.file.FileSplit;
import io.stagger.transport.proto.InputSpec;
import io.stagger.transport.proto.UploadedFile;
import java.lang.foreign.MemorySegment;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A quote opens and closes in different splits of an uploaded file. */
class UploadedQuotesTest {
  private static final int BLOCK_BYTES = 256 * 1024;
  private static final String HEAD = "src,dst,anchor\n" + "a,b,x\n".repeat(40);
  private static final String MEBIBYTE_OF_ROWS = ("b,a," + "x".repeat(1019) + "\n").repeat(1024);
  private static final Map<String, String> OPTIONS =
      Map.of("max-bad-rows", "2", "columns", "src,dst");

  private final ImportFixture fixture = new ImportFixture(Path.of("upload"), 3, 2);

  @Test
  void rejectsAQuotedFieldThatSpansSeveralSplits() {
    assertRejectsField(3);
  }

  @Test
  void rejectsAQuotedFieldThatStartsBeforeTheFetchedBlocks() {
    assertRejectsField(10);
  }

  @Test
  void skipsAClosingQuoteWithoutReadingAnUnfetchedBlock() {
    fixture.spec.setInput(uploadText(HEAD + MEBIBYTE_OF_ROWS.repeat(10) + "end\"\n", OPTIONS));

    assertThat(fixture.importGraph().getSummary().getMetricsMap())
        .containsEntry("badRowCount", 1.0);
  }

  @Test
  void readsAWarmStartWhoseIdsHaveLinesThatEndLikeRows() {
    String table =
        IntStream.range(0, 4)
            .mapToObj(index -> "\"" + index + "a\t0.5\n".repeat(50_000) + "\"\t0.1\n")
            .collect(Collectors.joining("", "", "a\t0.6\n"));
    assertMatchesOneOfFiveIds(table);
  }

  @Test
  void readsAWarmStartWithRowsOfTheMaximumLength() {
    String table =
        IntStream.range(0, 4)
            .mapToObj(index ->
                "\"" + "\"\"".repeat(FileSplit.MAX_ROW_BYTES - 2) + "\n" + index + "\"\t0.1\n")
            .collect(Collectors.joining("", "", "a\t0.6\n"));
    assertMatchesOneOfFiveIds(table);
  }

  private void assertMatchesOneOfFiveIds(String table) {
    fixture
        .spec
        .setInput(uploadText(HEAD, OPTIONS))
        .putVertexValues("warm-start", uploadText(table, ReadOptions.RESULT_TABLE_OPTIONS))
        .setWarmStartIsHint(true);

    assertThat(fixture.importAndJoin().getSummary().getMetricsMap())
        .containsEntry("warm-start.matchedCount", 1.0)
        .containsEntry("warm-start.unmatchedCount", 4.0);
  }

  private void assertRejectsField(int mebibyteCount) {
    fixture.spec.setInput(
        uploadText(
            HEAD + "b,c,\"start\n" + MEBIBYTE_OF_ROWS.repeat(mebibyteCount) + "end\"\n", OPTIONS));
    fixture.startImport();

    assertThat(fixture.harness.awaitFailure().getMessage()).contains("a quoted field spans lines");
  }

  private InputSpec uploadText(String text, Map<String, String> options) {
    byte[] bytes = text.getBytes(UTF_8);
    UploadedFile.Builder file = UploadedFile.newBuilder().setName("part");
    for (int start = 0; start < bytes.length; start += BLOCK_BYTES) {
      byte[] block = Arrays.copyOfRange(bytes, start, Math.min(bytes.length, start + BLOCK_BYTES));
      file.addBlocks(fixture.harness.storeBlock(MemorySegment.ofArray(block), 1, 2));
    }
    return InputSpec.newBuilder()
        .setLocation("upload")
        .putAllOptions(options)
        .addUploadedFiles(file)
        .build();
  }
}
