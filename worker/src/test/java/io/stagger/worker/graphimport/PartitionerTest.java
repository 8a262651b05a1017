package io.stagger.worker.graphimport;

import static org.assertj.core.api.Assertions.assertThat;

import io.stagger.generator.graph.GraphGenerator;
import io.stagger.generator.graph.GraphShape;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PartitionerTest {
  private static final int MEMBER_COUNT = 8;

  @TempDir Path directory;

  private record Outcome(double edgeCutFraction, long propagationRoundCount) {}

  @Test
  void findsHostsWhenIdsAreHashed() throws IOException {
    Outcome hostOrder = importShape(GraphShape.WEB);
    Outcome hashed = importShape(GraphShape.HASHED);

    assertThat(hostOrder.propagationRoundCount).isZero();
    assertThat(hostOrder.edgeCutFraction).isBetween(0.05, 0.25);
    assertThat(hashed.edgeCutFraction).isLessThan(1.3 * hostOrder.edgeCutFraction);
  }

  @Test
  void stopsEarlyWithoutLocality() throws IOException {
    Outcome outcome = importShape(GraphShape.RANDOM);

    assertThat(outcome.propagationRoundCount).isEqualTo(3);
    assertThat(outcome.edgeCutFraction).isBetween(0.86, 0.89);
  }

  private Outcome importShape(GraphShape shape) throws IOException {
    Path input = directory.resolve(shape.name());
    new GraphGenerator(shape, 600_000, 5).writeShard(input, MEMBER_COUNT, 0, 1);
    ImportFixture fixture = new ImportFixture(input, MEMBER_COUNT, 1);
    List<String> taskNames = new ArrayList<>();
    fixture.harness.setTaskDuration(name -> {
      taskNames.add(name);
      return Duration.ofMillis(1);
    });
    double cut = fixture.importGraph().getSummary().getMetricsOrThrow("edgeCutFraction");
    return new Outcome(
        cut, taskNames.stream().filter("propagate labels"::equals).count() / MEMBER_COUNT);
  }
}
