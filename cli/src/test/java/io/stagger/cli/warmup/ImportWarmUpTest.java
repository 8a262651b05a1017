package io.stagger.cli.warmup;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.junit.jupiter.api.Test;

class ImportWarmUpTest {
  @Test
  void buildsUnitsWithFarRows() {
    Map<String, Double> metrics = ImportWarmUp.runImports();

    assertThat(metrics.get("vertexCount")).isBetween(59_000.0, 60_100.0);
    assertThat(metrics.get("partitionCutFraction")).isBetween(0.1, 0.25);
  }
}
