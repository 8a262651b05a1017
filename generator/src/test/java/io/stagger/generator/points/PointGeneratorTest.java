package io.stagger.generator.points;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.stagger.formats.ReadOptions;
import io.stagger.formats.location.FileAccess;
import io.stagger.formats.npy.NpyHeader;
import io.stagger.formats.point.PointMatrix;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Map;
import java.util.zip.CRC32;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

class PointGeneratorTest {
  @ParameterizedTest
  @EnumSource
  void shardHoldsItsRowsOfTheWholeDataset(PointShape shape, @TempDir Path directory)
      throws IOException {
    new PointGenerator(shape, 1000, 7, 1).writeShard(directory, 4, 2, 4);

    float[] allRows = new PointSampler(shape, 7, 1).sampleRows(0, 1000);
    PointMatrix part =
        PointMatrix.read(
            FileAccess.createUnrestricted().listFiles(directory.toString()),
            ReadOptions.parse(Map.of()));
    assertThat(directory.toFile().list()).containsExactly("part-00002.npy");
    assertThat(part.dimensionCount()).isEqualTo(7);
    assertThat(part.values())
        .isEqualTo(Arrays.copyOfRange(allRows, 500 * 7, 750 * 7))
        .isNotEqualTo(new PointSampler(shape, 7, 2).sampleRows(500, 250));
  }

  /** Recorded timings, reference results and the calibration refer to these bytes. */
  @ParameterizedTest
  @CsvSource({
    "TOPICS, 7, 3170089499",
    "UNSTRUCTURED, 7, 2642741889",
    "DUPLICATES, 7, 900957090",
    "FAR_FROM_ORIGIN, 7, 740113186",
    "EMBEDDINGS, 768, 1224899602"
  })
  void keepsBytesOfEachShape(
      PointShape shape, int dimensionCount, long expectedChecksum, @TempDir Path directory)
      throws IOException {
    new PointGenerator(shape, 1000, dimensionCount, 1).writeShard(directory, 1, 0, 1);

    byte[] bytes = Files.readAllBytes(directory.resolve("part-00000.npy"));
    CRC32 checksum = new CRC32();
    checksum.update(bytes, NpyHeader.ENCODED_BYTES, bytes.length - NpyHeader.ENCODED_BYTES);
    assertThat(checksum.getValue()).isEqualTo(expectedChecksum);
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
