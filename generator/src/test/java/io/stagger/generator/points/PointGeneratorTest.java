package io.stagger.generator.points;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.stagger.formats.npy.NpyArray;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class PointGeneratorTest {
  @ParameterizedTest
  @EnumSource
  void shardHoldsItsRowsOfTheWholeDataset(PointShape shape, @TempDir Path directory)
      throws IOException {
    new PointGenerator(shape, 1000, 7, 1).writeShard(directory, 4, 2, 4);

    float[] allRows = new PointSampler(shape, 7, 1).sampleRows(0, 1000);
    NpyArray part = NpyArray.read(directory.resolve("part-00002.npy"));
    assertThat(directory.toFile().list()).hasSize(1);
    assertThat(part.shape()).containsExactly(250, 7);
    assertThat(part.values().toFloatArray())
        .isEqualTo(Arrays.copyOfRange(allRows, 500 * 7, 750 * 7))
        .isNotEqualTo(new PointSampler(shape, 7, 2).sampleRows(500, 250));
  }

  @Test
  void topicsAreUnitVectors() {
    double squaredNorm = 0;
    for (float value : new PointSampler(PointShape.TOPICS, 128, 1).sampleRows(1L << 33, 1)) {
      squaredNorm += value * value;
    }
    assertThat(squaredNorm).isCloseTo(1, within(1e-6));
  }
}
