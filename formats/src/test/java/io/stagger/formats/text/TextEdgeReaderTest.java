package io.stagger.formats.text;

import static io.stagger.formats.TestFiles.compressGzip;
import static io.stagger.formats.TestFiles.createFile;
import static io.stagger.formats.TestFiles.readEdges;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_16;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.github.luben.zstd.Zstd;
import io.stagger.formats.edge.RowShape;
import io.stagger.formats.file.FileSplit;
import io.stagger.formats.file.InputFile;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.apache.commons.compress.compressors.bzip2.BZip2CompressorOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class TextEdgeReaderTest {
  private static final int WHOLE_FILE = Integer.MAX_VALUE;

  @ParameterizedTest
  @ValueSource(
      strings = {
        "1 2\n30 4\n",
        "1\t2\n30 \t 4",
        "\uFEFF1,2\r\n30,4\r\n",
        "1;2\r30;4\r",
        "1.0 2.00\n3.000000000000000000e+01 4E+00\n",
        "# FromNodeId\tToNodeId\n\n  1  2  \n#\n30 4\n\n",
        "\uFEFFpage,link\r\n1, 2\r\n,\r\n30, 4,\r\n",
        "\"source\";\"target\"\n\"1\";\"2\"\n\"30\";\"4\"\n",
        "dst,src\n2,1\n4,30\n",
        ",0,1\n0,1,2\n1,30,4\n",
        "\t0\t1\n0\t1\t2\n1\t30\t4\n",
        "\"\",\"dst\",\"src\"\n\"1\",2,1\n\"2\",4,30\n",
        "from page\tto page\n1\t2\n30\t4\n",
        "1|2\n30|4\n"
      })
  void readsEveryDialectThroughAnySplitSize(String text) {
    for (int splitBytes = 1; splitBytes < text.length() + 4; splitBytes++) {
      assertThat(readEdges(createFile(text), RowShape.EDGE, Map.of(), splitBytes))
          .containsExactly("1|2", "30|4");
    }
  }

  @Test
  void distinguishesLinesThatDifferInOneDigit() {
    Random random = new Random(3);
    List<String> expected = new ArrayList<>();
    StringBuilder digits = new StringBuilder("1".repeat(19));
    String source = "5";
    for (int row = 0, length = 1; row < 40_000; row++) {
      int index = random.nextInt(length);
      digits.setCharAt(
          index, (char) random.nextInt(index == 0 ? '1' : '0', index == 0 ? '9' : ':'));
      length = random.nextInt(12) == 0 ? random.nextInt(1, 20) : length;
      source = random.nextInt(30) == 0 ? "7".repeat(random.nextInt(1, 16)) : source;
      expected.add(source + "|" + (row / 50 % 9 == 8 ? "-" : "") + digits.substring(0, length));
    }
    InputFile file = createFile(String.join("\n", expected).replace('|', '\t'));

    assertThat(readEdges(file, RowShape.EDGE, Map.of(), WHOLE_FILE)).isEqualTo(expected);
    assertThat(readEdges(file, RowShape.EDGE, Map.of(), 50_001)).isEqualTo(expected);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"123456:8\n", "1234567/\n", "1234567x\n", "12345678x", "123\0" + "5678\n"})
  void rejectsALineThatResemblesThePreviousOnes(String end) {
    String lines = "1234567\t12345678\n".repeat(9000);
    InputFile file = createFile(lines + "1234567\t" + end + lines);

    assertThatThrownBy(() -> readEdges(file, RowShape.EDGE, Map.of(), WHOLE_FILE))
        .hasMessageContaining("line 9001");
  }

  @Test
  void distinguishesSourcesWithCommonPrefix() {
    Random random = new Random(2);
    List<String> expected = new ArrayList<>();
    StringBuilder digits = new StringBuilder("1".repeat(19));
    for (int row = 0, length = 1; row < 20_000; row++) {
      switch (random.nextInt(4)) {
        case 0 -> digits.setCharAt(random.nextInt(length), (char) random.nextInt('1', '9'));
        case 1 -> length = random.nextInt(1, 20);
        default -> {}
      }
      expected.add(digits.substring(0, length) + "|" + row);
    }
    InputFile file = createFile(String.join("\n", expected).replace('|', '\t'));

    assertThat(readEdges(file, RowShape.EDGE, Map.of(), WHOLE_FILE)).isEqualTo(expected);
  }

  @Test
  void parsesIdsOfEveryLength() {
    Random random = new Random(1);
    List<String> expected = new ArrayList<>(List.of("0|" + Long.MAX_VALUE));
    for (int row = 0; row < 50_000; row++) {
      expected.add(
          (random.nextLong() >>> random.nextInt(1, 64))
              + "|"
              + (random.nextLong() >>> random.nextInt(1, 64)));
    }
    for (String terminator : List.of("\n", "\r\n")) {
      InputFile file = createFile(String.join(terminator, expected).replace('|', '\t'));
      for (int splitBytes : new int[] {9_973, 65_536, WHOLE_FILE}) {
        assertThat(readEdges(file, RowShape.EDGE, Map.of(), splitBytes)).isEqualTo(expected);
      }
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      value = {
        "3 x|column 2 is 'x', but must be an integer",
        "#DIV/0! 4|'#DIV/0!' may start a comment or a row",
        "3 4.5|column 2 is '4.5'",
        "3 45.000|column 2 is '45.000'",
        "3 1.23457E+11|column 2 is '1.23457E+11'",
        "3 9007199254740992.0|column 2 is '9007199254740992.0'",
        "3|expected 2 space-separated columns, but found 1",
        "3 4 5|expected 2 space-separated columns, but found 3",
        "\"3 4|a quoted field must end"
      })
  void namesTheLineOfAMalformedRow(String line, String expectedMessage) {
    for (int precedingCount : new int[] {0, 1, 30_000}) {
      InputFile file = createFile("1 2\r\n".repeat(precedingCount) + line + "\r\n5 6\r\n");
      assertThatThrownBy(() -> readEdges(file, RowShape.EDGE, Map.of(), 40_000))
          .hasMessageContaining("input, line %d: %s", precedingCount + 1, expectedMessage);
    }
  }

  @Test
  void returnsStringIdsAsGiven() {
    assertThat(readText("http://a/x,y http://b/\u00e9#top\nhttp://b/, 007\n", RowShape.EDGE))
        .containsExactly("http://a/x,y|http://b/\u00e9#top", "http://b/,|007");
    assertThat(readText("src,dst\n\"a,\"\"b\"\"\",New York\n", RowShape.EDGE))
        .containsExactly("a,\"b\"|New York");
    assertThat(readText("http://a/x,y\nhttp://b\n", RowShape.VERTEX))
        .containsExactly("http://a/x,y", "http://b");
  }

  @Test
  void rejectsAHeaderWhoseUsualNameIsAlsoAnId() {
    assertThatThrownBy(() -> readText("user,follows\nann,bob\nuser,ann\n", RowShape.EDGE))
        .hasMessageContaining("--header");
    assertThat(readText("user,ann\nann,bob\n", RowShape.EDGE)).hasSize(2);
  }

  @Test
  void rejectsAnUnknownFirstRowThatMayBeAHeader() {
    InputFile file = createFile("origin,link\na.io,b.io\n");

    assertThatThrownBy(() -> readEdges(file, RowShape.EDGE, Map.of(), 5))
        .hasMessageContaining("--header");
    assertThat(readEdges(file, RowShape.EDGE, Map.of("header", "true"), 5))
        .containsExactly("a.io|b.io");
    assertThat(readEdges(file, RowShape.EDGE, Map.of("header", "false"), 5)).hasSize(2);
    assertThat(readText("# no header\nalice\nbob\n", RowShape.VERTEX))
        .containsExactly("alice", "bob");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "0,1\n",
        "0\t1\n0\t1\n1\t0\n",
        "# source,target\n0,1\n57,12\n33,90\n",
        "0 1\n57 12\n33 0\n",
        "0\t1\n57\t12\n33\t1\n",
        "0\t1\n2\t3\n4\t5\n"
      })
  void readsZeroOneAsAnEdgeInTheDefaultFormatOrAfterAComment(String text) {
    assertThat(readText(text, RowShape.EDGE)).startsWith("0|1");
  }

  @Test
  void rejectsZeroAboveUnrelatedVertices() {
    assertThat(readText("0\n12\n1\n", RowShape.VERTEX)).hasSize(3);
    assertThatThrownBy(() -> readText("0\n11\n12\n", RowShape.VERTEX))
        .hasMessageContaining("header");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "0,1\n0,5\n",
        "0;1\n1;2\n2;0\n",
        "0,1\n0,1\n0,2\n",
        "0,1\n57,12\n33,0\n",
        "0 1\na b\nb c\n",
        "0 1\n57 12\n33 90\n",
        "0\t1\n57\t12\n33\t90\n",
        "0\t1\n7046029254386353131\t-4658895280553007687\n"
      })
  void rejectsZeroOneThatMayBeAHeader(String text) {
    assertThatThrownBy(() -> readText(text, RowShape.EDGE))
        .hasMessageContainingAll("pandas", "--header");
    assertThat(readEdges(createFile(text), RowShape.EDGE, Map.of("header", "true"), 5))
        .hasSize((int) text.lines().count() - 1);
    assertThat(readEdges(createFile(text), RowShape.EDGE, Map.of("header", "false"), 5))
        .startsWith("0|1");
  }

  @Test
  void neverReadsColumnNumbersAsDataOfAnotherType() {
    assertThat(readText("0,1\na,b\nb,c\n", RowShape.EDGE)).containsExactly("a|b", "b|c");
    assertThat(readText("0\na\nb\n", RowShape.VERTEX)).containsExactly("a", "b");
    assertThatThrownBy(() -> readText("0,1,2\n0,1,0.5\n1,2,1.0\n", RowShape.WEIGHTED_EDGE))
        .hasMessageContaining("pandas");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "_c0,_c1",
        "column_0,column_1",
        "V1,V2",
        "node1,node2",
        ":START_ID,:END_ID",
        "linking.host,linked.host",
        "linking-page,linked-page"
      })
  void neverReadsColumnNamesAsAnEdgeOfStringIds(String header) {
    assertThatThrownBy(() -> readText(header + "\na.io,b.io\n", RowShape.EDGE))
        .hasMessageContaining("may be a header or data");
  }

  @Test
  void neverReadsANameAboveNumbersAsAStringId() {
    assertThatThrownBy(() -> readText("user.name,item.id\na,1\nb,2\n", RowShape.EDGE))
        .hasMessageContaining("may be a header or data");
  }

  @Test
  void rejectsARepeatedHeaderAmongStringIds() {
    assertThatThrownBy(() -> readText("src,dst\na,b\nsrc,b\nsrc,dst\nb,a\n", RowShape.EDGE))
        .hasMessageContaining("line 4: the row repeats the header");
  }

  @Test
  void neverReadsColumnsInAnOrderThatTheirNamesContradict() {
    assertThat(readText("weight,a,b\n5,1,2\n", RowShape.WEIGHTED_EDGE)).containsExactly("1|2|5.0");
    assertThat(readText("weight,id\n5,1\n", RowShape.VERTEX_VALUE)).containsExactly("1|5.0");
    assertThat(readText("origin,target\n1,2\n", RowShape.EDGE)).containsExactly("1|2");
    assertThatThrownBy(() -> readText("target,origin\n2,1\n", RowShape.EDGE))
        .hasMessageContaining("pass --columns SOURCE,TARGET");
  }

  @Test
  void skipsAnIndexColumnUnlessItHoldsTheIds() {
    assertThat(readText(",src,dst\n0,a,b\n", RowShape.EDGE)).containsExactly("a|b");
    assertThat(readText(",0\n0,7\n", RowShape.VERTEX)).containsExactly("7");
    assertThat(readText(",0\n7,0.5\n", RowShape.VERTEX_VALUE)).containsExactly("7|0.5");
    assertThat(readText(",0,1,2\n0,7,8,0.5\n", RowShape.WEIGHTED_EDGE)).containsExactly("7|8|0.5");
    assertThatThrownBy(() -> readText(",src,dst\n0,7,8\n", RowShape.WEIGHTED_EDGE))
        .hasMessageContaining("expected 3 columns (source, target, weight), but found 2");
  }

  @Test
  void readsAThirdColumnOnlyWithAnOption() {
    String text = "a,b,w\n1,2,0.5\n";

    assertThatThrownBy(() -> readText(text, RowShape.EDGE)).hasMessageContaining("--weighted");
    assertThat(readText(text, RowShape.WEIGHTED_EDGE)).containsExactly("1|2|0.5");
    assertThat(readEdges(createFile(text), RowShape.EDGE, Map.of("columns", "b,1"), 4))
        .containsExactly("2|1");
    assertThatThrownBy(() -> readText("1 2 -1\n", RowShape.WEIGHTED_EDGE))
        .hasMessageContaining("non-negative weight");
    assertThat(readText("1\tInfinity\n2\t1.0E-7\n", RowShape.VERTEX_VALUE))
        .containsExactly("1|Infinity", "2|1.0E-7");
  }

  @Test
  void rejectsACorruptOrTruncatedHeaderOfALaterGzipMember() throws IOException {
    byte[] member = compressGzip("1 2\n".getBytes(UTF_8));
    byte[] bytes = Arrays.copyOf(member, 2 * member.length);
    System.arraycopy(member, 0, bytes, member.length, member.length);
    byte[] truncated = Arrays.copyOf(bytes, member.length + 5);
    bytes[member.length] ^= 1;

    for (byte[] content : List.of(bytes, truncated)) {
      assertThatThrownBy(
              () -> readEdges(createFile("input", content), RowShape.EDGE, Map.of(), WHOLE_FILE))
          .hasMessageContaining("no valid gzip header at byte " + member.length);
    }
  }

  @Test
  void readsConcatenatedCompressedStreamsAndRejectsTruncatedOnes() throws IOException {
    byte[] text = "1 2\n3 4\n".getBytes(UTF_8);
    var bzip2 = new ByteArrayOutputStream();
    try (var output = new BZip2CompressorOutputStream(bzip2)) {
      output.write(text);
    }
    for (byte[] stream : List.of(compressGzip(text), Zstd.compress(text), bzip2.toByteArray())) {
      ByteArrayOutputStream bytes = new ByteArrayOutputStream();
      bytes.writeBytes(stream);
      bytes.writeBytes(stream);

      assertThat(readEdges(createFile("input", bytes.toByteArray()), RowShape.EDGE, Map.of(), 7))
          .containsExactly("1|2", "3|4", "1|2", "3|4");
      for (int length = stream.length + 1; length < bytes.size(); length++) {
        InputFile truncated = createFile("input", Arrays.copyOf(bytes.toByteArray(), length));
        assertThatThrownBy(() -> readEdges(truncated, RowShape.EDGE, Map.of(), WHOLE_FILE))
            .hasMessageContaining("cannot read input");
      }
    }
  }

  @Test
  void enforcesTheLineLimitExactly() {
    String longest = "a " + "b".repeat(FileSplit.MAX_ROW_BYTES - 2);

    assertThat(readText(longest + "\nc a\n" + longest, RowShape.EDGE)).hasSize(3);
    assertThatThrownBy(() -> readText("c1 d\n" + longest + "b\n", RowShape.EDGE))
        .hasMessageContaining("line 2: the line exceeds the limit");
  }

  @Test
  void neverDropsARowOfStringIdsAsACommentOrHeader() {
    assertThatThrownBy(() -> readText("# tags\na b\n#java b\nb c\n", RowShape.EDGE))
        .hasMessageContaining("line 3: '#java'");
    assertThatThrownBy(() -> readText("follower followed\nalice bob\n", RowShape.EDGE))
        .hasMessageContaining("may be a header or data");
    assertThat(
            readEdges(createFile("alice bob\nbob 5\n"), RowShape.EDGE, Map.of("ids", "string"), 3))
        .hasSize(2);
  }

  @Test
  void rejectsAnIdInAnotherEncoding() {
    InputFile file = createFile("input", "src,dst\nx,caf\u00e9\n".getBytes(ISO_8859_1));

    assertThatThrownBy(() -> readEdges(file, RowShape.EDGE, Map.of(), WHOLE_FILE))
        .hasMessageContainingAll("line 2", "must be UTF-8");
    assertThat(readEdges(file, RowShape.EDGE, Map.of("ids", "string"), WHOLE_FILE)).hasSize(1);
  }

  @Test
  void rejectsUtf16() {
    InputFile file = createFile("input", "1 2\n".getBytes(UTF_16));

    assertThatThrownBy(() -> readEdges(file, RowShape.EDGE, Map.of(), WHOLE_FILE))
        .hasMessageContaining("convert it to UTF-8");
  }

  private static List<String> readText(String text, RowShape shape) {
    return readEdges(createFile(text), shape, Map.of(), WHOLE_FILE);
  }
}
