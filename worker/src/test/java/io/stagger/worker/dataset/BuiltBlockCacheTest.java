package io.stagger.worker.dataset;

import static org.assertj.core.api.Assertions.assertThat;

import io.stagger.transport.proto.BlockId;
import java.lang.foreign.MemorySegment;
import java.util.HashMap;
import org.junit.jupiter.api.Test;

class BuiltBlockCacheTest {
  private final BuiltBlockCache cache = new BuiltBlockCache(new HashMap<>(), 700);
  private final MemorySegment content = MemorySegment.ofArray(new byte[50]);

  private static BlockId createId(int index) {
    return BlockId.newBuilder().setIndex(index).build();
  }

  @Test
  void keepsBlocksUpToOneSeventhOfTheMemory() {
    for (int index = 0; index < 3; index++) {
      cache.addBlock(createId(index), content);
    }

    assertThat(cache.findBlock(createId(1))).isSameAs(content);
    assertThat(cache.findBlock(createId(2))).isNull();
  }

  @Test
  void dropsBlocksIfIterationNeedsOverHalfOfTheMemory() {
    cache.addBlock(createId(0), content);

    cache.clearUnlessFitting(350);
    assertThat(cache.findBlock(createId(0))).isSameAs(content);

    cache.clearUnlessFitting(351);
    assertThat(cache.findBlock(createId(0))).isNull();
  }
}
