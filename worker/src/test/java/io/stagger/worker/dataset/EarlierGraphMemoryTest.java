package io.stagger.worker.dataset;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import com.google.protobuf.ByteString;
import io.stagger.api.graph.GraphMetadata;
import io.stagger.transport.grid.UnitMemory;
import io.stagger.transport.proto.JobSpec;
import io.stagger.transport.proto.Manifest;
import java.nio.ByteBuffer;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The manifests of earlier releases have no heap for each unit. */
class EarlierGraphMemoryTest {
  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void unitsOfEqualLengthGetTheHeapOfTheirVertices(int version) {
    ByteBuffer metadata =
        version == 1
            ? new GraphMetadata(new int[] {0, 10, 1000}, 5000, false, false, false).encode()
            : new StoredGraphMetadata(new long[] {0, 10, 1000}, 5000, false, false, false).encode();
    Manifest.Builder dataset =
        Manifest.newBuilder().setPartitionCount(2).setMetadata(ByteString.copyFrom(metadata));
    dataset.getEstimateBuilder().setMemoryBytes(IterationMemory.estimateHeapBytes(1000, 100));
    for (int unit = 0; unit < 2; unit++) {
      dataset.addEntriesBuilder().addPartitions(unit).getBlockBuilder().setLength(20_000);
    }

    long[] unitBytes = UnitMemory.listUnitBytes(JobSpec.getDefaultInstance(), dataset.build());

    assertThat(unitBytes[0]).isCloseTo(IterationMemory.estimateHeapBytes(10, 50), within(1L));
    assertThat(unitBytes[1]).isCloseTo(IterationMemory.estimateHeapBytes(990, 50), within(1L));
  }
}
