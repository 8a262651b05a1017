package io.stagger.worker.graphimport.phases;

import static org.assertj.core.api.Assertions.assertThat;

import io.stagger.worker.graphimport.ImportSettings.SplitKind;
import io.stagger.worker.graphimport.phases.PipelineFixture.Result;
import io.stagger.worker.graphimport.phases.PipelineFixture.Row;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RepeatedVertexTest {
  /** Nine rows in ten have one id, and the others fill two pages. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void noTaskReadsTheRepeatsOfAListedVertex(boolean textIds) {
    List<String> ids =
        IntStream.range(0, 500_000)
            .mapToObj(
                row -> Long.toString(HashCommon.murmurHash3(row % 10 == 0 ? row + 2L : 1L) >>> 1))
            .toList();
    PipelineFixture fixture =
        new PipelineFixture()
            .addRows(SplitKind.EDGES, List.of(new Row(ids.get(0), ids.get(1))), 1)
            .addIds(SplitKind.VERTICES, ids, 1);
    fixture.textIds = textIds;
    fixture.checksDeterminism = true;

    Result result = fixture.importGraph();

    assertThat(result.listIds().stream().sorted())
        .isEqualTo(ids.stream().distinct().sorted().toList());
    assertThat(result.statistics().get(ParsePhase.NAME).outputBytes())
        .isLessThan(textIds ? 1_200_000 : 600_000);
  }
}
