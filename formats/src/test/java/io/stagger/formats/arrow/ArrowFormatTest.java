package io.stagger.formats.arrow;

import static io.stagger.formats.TestFiles.createFile;
import static io.stagger.formats.TestFiles.readEdges;
import static io.stagger.formats.TestFiles.readPoints;
import static io.stagger.formats.TestFiles.readResource;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.sun.management.ThreadMXBean;
import io.stagger.api.StaggerException;
import io.stagger.formats.IdType;
import io.stagger.formats.ReadOptions;
import io.stagger.formats.edge.EdgeBatch;
import io.stagger.formats.edge.EdgeReader;
import io.stagger.formats.edge.RowShape;
import io.stagger.formats.file.FileSplit;
import io.stagger.formats.file.InputFile;
import io.stagger.formats.point.PointReader;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.commons.compress.compressors.lz4.FramedLZ4CompressorOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class ArrowFormatTest {
  private static final String LONG_ID = "a-page-with-a-long-name";

  @ParameterizedTest
  @ValueSource(strings = {"table.arrows", "table-lz4.feather", "table-zstd.feather"})
  void readsEveryTypeOfPointsAndIds(String name) throws IOException {
    InputFile file = createFile("input", readResource(name));
    for (String columns : List.of("f32", "f16", "f64", "u8", "x,y")) {
      for (String id : List.of("id", "view", "category", "large")) {
        assertThat(readPoints(file, Map.of("columns", columns, "id-column", id), 700))
            .containsExactly("a[1.0, 2.0]", LONG_ID + "[3.0, 200.0]", "c[0.0, 6.0]");
      }
    }
    assertThat(readEdges(file, RowShape.WEIGHTED_EDGE, Map.of("columns", "id,links,y"), 700))
        .containsExactly("a|b|2.0", "a|c|2.0", "c|a|6.0");
    assertThat(
            readEdges(file, RowShape.EDGE, Map.of("columns", "x,hash", "max-bad-rows", "1"), 700))
        .containsExactly("1|1", "3|18446744073709551615");
    assertThatThrownBy(() -> readEdges(file, RowShape.EDGE, Map.of("columns", "x,hash"), 700))
        .hasMessageContaining("row index 2, column 'hash' is missing or null");
    assertThatThrownBy(() -> readPoints(file, Map.of("columns", "when"), 700))
        .hasMessageContaining("type Date");
  }

  @Test
  void readsLinkedLz4Blocks() throws IOException {
    assertThat(
            readEdges(
                createFile("input", readResource("linked-blocks.feather")),
                RowShape.EDGE,
                Map.of(),
                700))
        .isEqualTo(
            IntStream.range(0, 30_000).mapToObj(row -> row % 97 + "|" + row / 1000).toList());
  }

  @ParameterizedTest
  @ValueSource(strings = {"long-vectors-lz4.feather", "long-vectors-zstd.feather"})
  void readsABufferThatExceedsAWindow(String name) throws IOException {
    InputFile file = createFile(name, readResource(name));
    float[] row = new float[3000];

    try (PointReader reader = PointReader.open(FileSplit.of(file), ReadOptions.DEFAULT)) {
      for (int index = 0; index < 400; index++) {
        assertThat(reader.readRows(row, 1)).isOne();
        assertThat(new float[] {row[0], row[2998], row[2999]})
            .containsExactly(index, index, index + 1);
      }
      assertThat(reader.readRows(row, 1)).isZero();
    }
  }

  @Test
  void aSplitWithoutABatchReadsNoBuffer() throws IOException {
    byte[] content = readResource("long-vectors-lz4.feather");
    ReadOptions options =
        ReadOptions.DEFAULT.withSchema(
            PointReader.resolveSchema(List.of(createFile("input", content)), ReadOptions.DEFAULT));
    List<Integer> readLengths = new ArrayList<>();
    var split =
        new FileSplit(recordReads(content, readLengths), content.length / 2, content.length);

    try (PointReader reader = PointReader.open(split, options)) {
      assertThat(reader.readRows(new float[3000], 1)).isZero();
    }

    assertThat(readLengths.stream().mapToInt(length -> length).sum())
        .isLessThan(content.length / 10);
  }

  /** The file has two edges, and a dictionary of 8,000 sources of 8,000 bytes. */
  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void aReaderHoldsOnlyAPartOfALargeDictionary() throws IOException {
    InputFile file = createFile("input", readResource("large-dictionary.feather"));
    var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long startBytes = threads.getCurrentThreadAllocatedBytes();

    assertThat(readEdges(file, RowShape.EDGE, Map.of(), 1 << 20)).hasSize(2);

    assertThat(threads.getCurrentThreadAllocatedBytes() - startBytes).isLessThan(64_000_000L);
  }

  @Test
  void aSplitSkipsEarlierBatchesByTheFooter() throws IOException {
    byte[] content = readResource("many-batches.feather");
    List<Integer> readLengths = new ArrayList<>();
    var split =
        new FileSplit(recordReads(content, readLengths), content.length * 3L / 4, content.length);

    try (EdgeReader reader =
        EdgeReader.open(split, RowShape.EDGE, IdType.INTEGER, ReadOptions.DEFAULT)) {
      assertThatThrownBy(() -> reader.read(new EdgeBatch())).hasMessageContaining("row index 79");
    }
    try (EdgeReader reader =
        EdgeReader.open(
            split, RowShape.EDGE, IdType.INTEGER, ReadOptions.parse(Map.of("max-bad-rows", "1")))) {
      readLengths.clear();
      assertThat(reader.read(new EdgeBatch())).isTrue();
      assertThat(readLengths).hasSizeLessThan(40);
    }
  }

  @Test
  void aNamedRangeIndexIsAColumn() throws IOException {
    InputFile file = createFile("input", readResource("range-index.feather"));

    assertThat(readEdges(file, RowShape.WEIGHTED_EDGE, Map.of(), 100))
        .containsExactly("10|1|9.0", "12|2|8.0", "14|3|7.0", "16|4|6.0", "18|5|5.0");
    assertThat(readPoints(file, Map.of("id-column", "page"), 5000)).endsWith("18[5.0, 5.0]");
    assertThat(readPoints(file, Map.of(), 5000))
        .hasSize(5)
        .last()
        .asString()
        .endsWith("[5.0, 5.0]");
    assertThatThrownBy(() -> readEdges(file, RowShape.EDGE, Map.of(), 100))
        .hasMessageContaining("expected 2 columns");
  }

  @Test
  void binaryIdsAreReadVerbatim() throws IOException {
    InputFile file = createFile("input", readResource("id-types.feather"));
    List<String> rows = readEdges(file, RowShape.EDGE, Map.of("columns", "hash,uuid"), 700);

    assertThat(rows).hasSize(3).allMatch(row -> row.startsWith(" "));
    assertThat(rows.getLast()).endsWith("\2|00000000-0000-0000-0000-000000000002");
    assertThat(readEdges(file, RowShape.EDGE, Map.of("columns", "fixed,uuid", "trim", "true"), 700))
        .isEqualTo(rows);
  }

  @Test
  void aFloat16ThatMayBeRoundedIsNoId() throws IOException {
    InputFile file = createFile("input", readResource("id-types.feather"));

    assertThatThrownBy(() -> readEdges(file, RowShape.EDGE, Map.of("columns", "n,half"), 700))
        .hasMessageContainingAll("row index 2", "rounded");
  }

  private static InputFile recordReads(byte[] content, List<Integer> readLengths) {
    InputFile file = createFile("input", content);
    return new InputFile(
        file.name(),
        file.size(),
        0,
        () ->
            (position, target) -> {
              int start = target.position();
              file.opener().open().read(position, target);
              readLengths.add(target.position() - start);
            });
  }

  @Test
  void verifiesTheChecksumsOfLz4() throws IOException {
    byte[] content = "abc".repeat(20).getBytes(UTF_8);
    var bytes = new ByteArrayOutputStream();
    try (var output =
        new FramedLZ4CompressorOutputStream(
            bytes,
            new FramedLZ4CompressorOutputStream.Parameters(
                FramedLZ4CompressorOutputStream.BlockSize.K64, true, true, false))) {
      output.write(content);
    }
    byte[] frame = bytes.toByteArray();
    assertThat(new Lz4Frame(new ByteArrayInputStream(frame), content.length).readAllBytes())
        .isEqualTo(content);
    frame[12] ^= 1;
    assertThatThrownBy(
            () -> new Lz4Frame(new ByteArrayInputStream(frame), content.length).readAllBytes())
        .hasMessageContaining("checksum");
  }

  @Test
  void theIndexOfPandasIsTheSource() throws IOException {
    assertThat(
            readEdges(
                createFile("input", readResource("pandas-index.feather")),
                RowShape.EDGE,
                Map.of(),
                700))
        .containsExactly("5|1", "7|2", "6|3");
  }

  @ParameterizedTest
  @ValueSource(strings = {"table.arrows", "table-lz4.feather"})
  void damageIsAnInputError(String name) throws IOException {
    byte[] content = readResource(name);
    for (int length = 8; length < content.length; length += 8) {
      InputFile truncated = createFile(name, Arrays.copyOf(content, length));
      assertThatThrownBy(() -> readPoints(truncated, Map.of("columns", "f32"), 700))
          .hasMessageContaining("truncated");
      // The format has no checksum, so a changed value may pass.
      byte[] corrupt = content.clone();
      corrupt[length - length / 8 % 4] ^= 0x55;
      Throwable error =
          catchThrowable(() ->
              readPoints(
                  createFile(name, corrupt), Map.of("columns", "f32", "id-column", "view"), 5000));
      assertThat(error == null || error instanceof StaggerException)
          .as("byte %d: %s", length, error)
          .isTrue();
    }
  }
}
