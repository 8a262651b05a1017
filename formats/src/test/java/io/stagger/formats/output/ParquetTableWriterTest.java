package io.stagger.formats.output;

import static io.stagger.formats.TestFiles.findFile;
import static io.stagger.formats.TestFiles.readEdges;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import blue.strategic.parquet.ParquetWriter;
import io.stagger.api.graph.VertexIds;
import io.stagger.formats.edge.RowShape;
import io.stagger.formats.file.ByteSource;
import io.stagger.formats.file.InputFile;
import io.stagger.formats.parquet.ParquetFooter;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.apache.parquet.format.Encoding;
import org.apache.parquet.format.PageType;
import org.apache.parquet.format.RowGroup;
import org.apache.parquet.schema.MessageTypeParser;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ParquetTableWriterTest {
  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void writesOnlyVersion1PagesAndEncodings(boolean hasStringIds) throws IOException {
    VertexIds ids =
        hasStringIds
            ? new VertexIds.Text("12".getBytes(UTF_8), new int[] {0, 1, 2})
            : new VertexIds.Numeric(new long[] {1, 2});
    Path path = directory.resolve("table.parquet");
    ParquetTableWriter.writeTable(
        path, List.of(new TableRows(ids, new long[] {3, 4}, /* isFloat= */ false)));

    InputFile file = findFile(path);
    try (ByteSource source = file.opener().open()) {
      assertThat(
              ParquetFooter.readMetadata(source, file.size(), /* skipsRowGroups= */ false)
                  .orElseThrow()
                  .getRow_groups())
          .flatExtracting(RowGroup::getColumns)
          .flatExtracting(chunk -> chunk.getMeta_data().getEncoding_stats())
          .isNotEmpty()
          .allSatisfy(pages -> {
            assertThat(pages.getPage_type()).isNotEqualTo(PageType.DATA_PAGE_V2);
            assertThat(pages.getEncoding()).isIn(Encoding.PLAIN, Encoding.PLAIN_DICTIONARY);
          });
    }
    assertThat(readEdges(file, RowShape.VERTEX_VALUE, Map.of(), 1000))
        .containsExactly("1|3.0", "2|4.0");
  }

  @ParameterizedTest
  @ValueSource(strings = {"true", "false"})
  void readsTheIdsOfAResultAsTheyWereWritten(String trimsIds) throws IOException {
    VertexIds ids = new VertexIds.Text("nan a".getBytes(UTF_8), new int[] {0, 3, 5});
    Path path = directory.resolve("table.parquet");
    ParquetTableWriter.writeTable(
        path, List.of(new TableRows(ids, new long[] {3, 4}, /* isFloat= */ false)));

    assertThat(readEdges(findFile(path), RowShape.VERTEX_VALUE, Map.of("trim", trimsIds), 1000))
        .containsExactly("nan|3.0", " a|4.0");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void readsTheVersion2OutputOfEarlierReleases(boolean hasStringIds) throws IOException {
    Path path = directory.resolve("table.parquet");
    try (ParquetWriter<Long> writer =
        ParquetWriter.writeFile(
            MessageTypeParser.parseMessageType(
                "message result { required %s; required double value; }"
                    .formatted(hasStringIds ? "binary id (STRING)" : "int64 id")),
            path.toFile(),
            (id, fields) -> {
              fields.write("id", hasStringIds ? id.toString() : id);
              fields.write("value", 0.5);
            })) {
      for (long id = 0; id < 1000; id++) {
        writer.write(id);
      }
    }

    assertThat(readEdges(findFile(path), RowShape.VERTEX_VALUE, Map.of(), 1000))
        .isEqualTo(LongStream.range(0, 1000).mapToObj(id -> id + "|0.5").toList());
  }
}
