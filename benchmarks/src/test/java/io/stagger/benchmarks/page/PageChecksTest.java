package io.stagger.benchmarks.page;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.stagger.api.result.ResultValues;
import io.stagger.client.model.JobStatus;
import io.stagger.client.model.Json;
import io.stagger.formats.npy.NpyArray;
import io.stagger.generator.graph.GraphShape;
import io.stagger.generator.graph.LiftedGraph;
import io.stagger.generator.points.PointSampler;
import io.stagger.generator.points.PointShape;
import io.stagger.reference.kmeans.LabelReport;
import io.stagger.reference.pagerank.RankReport;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A lost part leads to another export, so a wrong part must not pass for one. */
class PageChecksTest {
  @TempDir Path output;

  @Test
  void tellsWrongRanksFromMissingOnes() throws IOException {
    var check = new RankCheck(GraphShape.WEB, 20_000, 1);
    JobStatus job = parseJob("{\"edgeCount\": 20000, \"errorBound\": 1e-6}");
    assertThat(check.checkParts(output)).isEmpty();
    assertThat(RankCheck.listFailures(List.of(), job)).containsExactly("there is no result file");

    LiftedGraph graph = PageWorkload.createGraph(GraphShape.WEB, 20_000, 1);
    List<String> rows =
        LongStream.range(0, graph.getVertexCount())
            .mapToObj(vertex -> graph.formatId(vertex) + "\t" + 1.0 / graph.getVertexCount())
            .toList();
    Path table = Files.createDirectory(output.resolve("ranks"));
    Files.write(table.resolve("part-0.tsv"), rows.subList(1, rows.size()));
    RankReport partial = check.checkParts(output).orElseThrow();
    assertThat(RankCheck.hasAllRows(List.of(partial, partial))).isFalse();

    Files.write(table.resolve("part-1.tsv"), rows.subList(0, 1));
    List<RankReport> reports = List.of(check.checkParts(output).orElseThrow());
    assertThat(RankCheck.hasAllRows(reports)).isTrue();
    assertThat(RankCheck.listFailures(reports, job))
        .isNotEmpty()
        .allMatch(failure -> failure.startsWith("the L1 distance"));
  }

  @Test
  void tellsWrongLabelsAndMeansFromMissingOnes() throws IOException {
    var check = new LabelCheck(PointShape.EMBEDDINGS, 3, 8, 1, 1);
    JobStatus job = parseJob("{\"inertia\": 0.0}");
    float[] rows = new PointSampler(PointShape.EMBEDDINGS, 8, 1).sampleRows(0, 3);
    Path centroids = writeArray("centroids.npy", ResultValues.of(rows), 3, 8);
    writeArray("cluster-sizes.npy", ResultValues.of(new long[] {1, 1, 1}), 3);
    assertThat(check.hasAllRows(check.checkParts(output).stream().toList())).isFalse();

    writeArray("assignments.npy", ResultValues.of(new int[] {0, 1, 2}), 3);
    List<LabelReport> reports = check.checkParts(output).stream().toList();
    assertThat(check.listFailures(reports, job, centroids, centroids)).isEmpty();

    float[] perturbed = rows.clone();
    perturbed[5] = Math.nextUp(perturbed[5]);
    Path next = writeArray("next.npy", ResultValues.of(perturbed), 3, 8);
    assertThat(check.listFailures(reports, job, centroids, next))
        .singleElement()
        .asString()
        .contains("not the mean");

    writeArray("assignments.npy", ResultValues.of(new int[] {0, 2, 1}), 3);
    reports = check.checkParts(output).stream().toList();
    assertThat(check.hasAllRows(reports)).isTrue();
    assertThat(check.listFailures(reports, job, centroids, null))
        .anyMatch(failure -> failure.contains("not the nearest centroid"));
  }

  private static JobStatus parseJob(String json) throws IOException {
    return Json.parse(json.getBytes(UTF_8), JobStatus.class);
  }

  private Path writeArray(String name, ResultValues values, long... shape) throws IOException {
    new NpyArray(shape, values).write(output.resolve(name));
    return output.resolve(name);
  }
}
