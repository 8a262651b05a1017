package io.stagger.formats.point;

import static io.stagger.formats.TestFiles.compressGzip;
import static io.stagger.formats.TestFiles.createFile;
import static io.stagger.formats.TestFiles.readPoints;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stagger.formats.file.InputFile;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A point without values may have the bytes of a blank line or a comment. */
class MissingPointTest {
  private static final List<String> TERMINATORS = List.of("\n", "\r\n", "\r");

  @ParameterizedTest
  @ValueSource(strings = {"x\n0.5\n\n1.5\n", "x\n\n0.5\n", "\n0.5\n1.5\n", "0.5\n \n1.5"})
  void rejectsABlankLineAboveAPointWithOneColumn(String text) {
    for (String terminator : TERMINATORS) {
      InputFile file = createFile(text.replace("\n", terminator));
      for (int splitBytes = 1; splitBytes <= file.size(); splitBytes++) {
        int size = splitBytes;
        assertThatThrownBy(() -> readPoints(file, Map.of(), size))
            .hasMessageContaining("the row has no values");
      }
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"2.5\n\n", "\n"})
  void rejectsABlankLineAtTheEndOfAnEarlierShard(String text) {
    var files =
        List.of(createShard("a", "0.5\n1.5\n"), createShard("b", text), createShard("c", "3.5\n"));

    assertThatThrownBy(() -> readPoints(files, Map.of(), 100))
        .hasMessageContainingAll("b, line", "the row has no values");
  }

  @ParameterizedTest
  @ValueSource(strings = {"\nx\n0.5\n1.5\n", "\uFEFF0.5\n# note\n1.5", "% x\n0.5\n# \"a\n1.5\n"})
  void takesNoLineBreakOrCommentForABlankLine(String text) throws IOException {
    for (String terminator : TERMINATORS) {
      byte[] content = text.replace("\n", terminator).getBytes(UTF_8);
      var files =
          List.of(
              createFile("a", content),
              createFile("b", compressGzip(content)),
              createShard("c", ""),
              createShard("d", "2.5\n\n\n"));
      for (int splitBytes = 1; splitBytes <= content.length + 1; splitBytes++) {
        assertThat(readPoints(files, Map.of(), splitBytes)).hasSize(5);
      }
    }
  }

  @Test
  void takesNoLineFeedAtTheStartOfAWindowForABlankLine() {
    int rowCount = 70_000;

    assertThat(readPoints(createFile("0.5\r\n".repeat(rowCount)), Map.of(), Integer.MAX_VALUE))
        .hasSize(rowCount);
  }

  @ParameterizedTest
  @ValueSource(strings = {"title,x,y\n", "title,x,y\na,0.5,1.5\n", "a,0.5,1.5\n"})
  void rejectsAPaddedCommentAboveAPoint(String prefix) {
    InputFile file = createFile(prefix + "# of links,,\nb,2.5,3.5\n");

    for (int splitBytes : new int[] {1, 5, 100}) {
      assertThatThrownBy(() -> readPoints(file, Map.of("columns", "2,3"), splitBytes))
          .hasMessageContainingAll("the row has no values", "--comments true");
      assertThat(readPoints(file, Map.of("columns", "2,3", "comments", "true"), splitBytes))
          .endsWith("[2.5, 3.5]");
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "# note,,\ntitle,x,y\na,0.5,1.5\nb,2.5,3.5\n",
        "title,x,y\na,0.5,1.5\n# note\nb,2.5,3.5\n# end,,\n",
        "w,x,y\n4.5,0.5,1.5\n# note,,\n5.5,2.5,3.5\n"
      })
  void skipsACommentThatIsNoMissingPoint(String text) {
    assertThat(readPoints(createFile(text), Map.of("columns", "x,y"), 5)).hasSize(2);
  }

  private static InputFile createShard(String name, String text) {
    return createFile(name, text.getBytes(UTF_8));
  }
}
