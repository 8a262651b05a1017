package io.stagger.formats.parquet;

import static io.stagger.formats.TestFiles.createFile;
import static io.stagger.formats.TestFiles.readEdges;
import static io.stagger.formats.TestFiles.readResource;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stagger.formats.edge.RowShape;
import io.stagger.formats.file.InputFile;
import java.io.IOException;
import java.util.Map;
import org.junit.jupiter.api.Test;

class LinkListsTest {
  @Test
  void eachElementIsAnEdge() throws IOException {
    InputFile file = createFile("input", readResource("arrow-link-lists.parquet"));
    assertThat(readEdges(file, RowShape.WEIGHTED_EDGE, Map.of("columns", "name,names,w"), 700))
        .containsExactly("a|b|0.5", "a|c|0.5", "d|a|3.0", "e|e|4.0");
    assertThat(
            readEdges(file, RowShape.EDGE, Map.of("columns", "page,ids", "max-bad-rows", "1"), 700))
        .hasSize(603)
        .startsWith("1|2", "1|3", "4|1", "5|0")
        .endsWith("5|599");
    assertThatThrownBy(() -> readEdges(file, RowShape.EDGE, Map.of("columns", "page,ids"), 700))
        .hasMessageContaining("row index 3, column 'ids' is null");
    assertThatThrownBy(() -> readEdges(file, RowShape.EDGE, Map.of("columns", "ids,page"), 700))
        .hasMessageContaining("has type list of");
  }
}
