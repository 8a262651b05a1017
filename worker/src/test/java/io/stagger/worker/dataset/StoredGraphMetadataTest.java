package io.stagger.worker.dataset;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.nio.ByteBuffer;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class StoredGraphMetadataTest {
  @Test
  void describesFiveBillionVerticesInThreeBytesAUnit() {
    SplittableRandom random = new SplittableRandom(1);
    long[] firstVertices = new long[16_001];
    for (int unit = 0; unit < 16_000; unit++) {
      firstVertices[unit + 1] = firstVertices[unit] + random.nextInt(1, 625_000);
    }
    for (int flags = 0; flags < 8; flags++) {
      StoredGraphMetadata expected =
          new StoredGraphMetadata(
              firstVertices, 128_000_000_000L, (flags & 1) != 0, (flags & 2) != 0, flags >= 4);

      ByteBuffer content = expected.encode().asReadOnlyBuffer();
      StoredGraphMetadata graph = StoredGraphMetadata.decode(content);

      assertThat(content.remaining()).isLessThan(3 * 16_000);
      assertThat(graph).usingRecursiveComparison().isEqualTo(expected);
      assertThat(graph.getVertexCount()).isGreaterThan(1L << 32);
      for (int unit = flags; unit < graph.getUnitCount(); unit += 8) {
        assertThat(graph.findUnit(firstVertices[unit])).isEqualTo(unit);
        assertThat(graph.findUnit(firstVertices[unit + 1] - 1)).isEqualTo(unit);
      }
    }
  }

  @Test
  void refusesEveryTruncationAndAnEmptyUnit() {
    ByteBuffer content =
        new StoredGraphMetadata(new long[] {0, 300, 301}, 1_000, false, false, false).encode();

    for (int length = 0; length < content.remaining(); length++) {
      ByteBuffer truncated = content.slice(0, length);
      assertThatIllegalArgumentException().isThrownBy(() -> StoredGraphMetadata.decode(truncated));
    }
    content.put(content.limit() - 1, (byte) 0);
    assertThatIllegalArgumentException()
        .isThrownBy(() -> StoredGraphMetadata.decode(content))
        .withMessageStartingWith("unit 1 has 0 vertices");
  }
}
