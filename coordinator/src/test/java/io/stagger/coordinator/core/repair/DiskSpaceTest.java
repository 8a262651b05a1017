package io.stagger.coordinator.core.repair;

import static org.assertj.core.api.Assertions.assertThat;

import io.stagger.transport.proto.JobSpec;
import io.stagger.transport.proto.Manifest;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Result estimates for point datasets of earlier releases, which lack {@code encodedIdBytes}. */
class DiskSpaceTest {
  private static final int POINT_COUNT = 1000;
  private static final int DIMENSION_COUNT = 16;
  private static final int ID_BYTES = 200_000;
  private static final long TABLE_BYTES = 2 * (ID_BYTES + POINT_COUNT * 8L);
  private static final JobSpec SPEC = JobSpec.newBuilder().setAlgorithm("kmeans").build();

  @Test
  void countsIdsBesideFloat32Values() {
    assertThat(estimateResultBytes(Float.BYTES, ID_BYTES)).isEqualTo(TABLE_BYTES);
  }

  @Test
  void countsOnlyLabelsWithoutIds() {
    assertThat(estimateResultBytes(Float.BYTES, 0)).isEqualTo(2L * POINT_COUNT * Integer.BYTES);
    assertThat(estimateResultBytes(Byte.BYTES, 0)).isEqualTo(2L * POINT_COUNT * Integer.BYTES);
  }

  @Test
  void countsIdsBesideNarrowValues() {
    for (int bytesPerValue : List.of(Byte.BYTES, Short.BYTES)) {
      Manifest dataset = createDataset(bytesPerValue, ID_BYTES);
      assertThat(DiskSpace.estimateMaxResultBytes(SPEC, dataset))
          .isGreaterThanOrEqualTo(TABLE_BYTES);
      assertThat(DiskSpace.estimateMinResultBytes(SPEC, dataset)).isLessThanOrEqualTo(TABLE_BYTES);
    }
  }

  /** Blocks of different value widths have the total length of narrow values beside ids. */
  @Test
  void aRecordedAbsenceOfIdsIsCertain() {
    Manifest.Builder dataset = createDataset(Byte.BYTES, ID_BYTES).toBuilder();
    dataset.getSummaryBuilder().putMetrics("encodedIdBytes", 0);

    assertThat(DiskSpace.estimateMaxResultBytes(SPEC, dataset.build()))
        .isEqualTo(2L * POINT_COUNT * Integer.BYTES);
  }

  @Test
  void theEstimateIsCertainWithoutIds() {
    for (int bytesPerValue : List.of(Byte.BYTES, Short.BYTES, Float.BYTES)) {
      Manifest dataset = createDataset(bytesPerValue, 0);
      assertThat(DiskSpace.estimateMaxResultBytes(SPEC, dataset))
          .isEqualTo(DiskSpace.estimateMinResultBytes(SPEC, dataset));
    }
  }

  private static long estimateResultBytes(int bytesPerValue, int idBytes) {
    return DiskSpace.estimateResultBytes(SPEC, createDataset(bytesPerValue, idBytes));
  }

  private static Manifest createDataset(int bytesPerValue, int idBytes) {
    Manifest.Builder dataset = Manifest.newBuilder();
    dataset
        .getSummaryBuilder()
        .putMetrics("pointCount", POINT_COUNT)
        .putMetrics("dimensionCount", DIMENSION_COUNT);
    int blockBytes = 64 + POINT_COUNT * DIMENSION_COUNT * bytesPerValue + idBytes;
    dataset.addEntriesBuilder().getBlockBuilder().setLength(blockBytes);
    return dataset.build();
  }
}
