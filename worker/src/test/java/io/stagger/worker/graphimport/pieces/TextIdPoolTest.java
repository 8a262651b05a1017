package io.stagger.worker.graphimport.pieces;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class TextIdPoolTest {
  /** About 29 pairs of 500,000 random ids are expected to have equal 32-bit hashes. */
  @Test
  void keepsIdsWithEqualHashesDistinct() {
    SplittableRandom random = new SplittableRandom(1);
    TextIdPool pool = new TextIdPool();
    for (int index = 0; index < 500_000; index++) {
      byte[] id = Long.toString(random.nextLong(), 36).getBytes(UTF_8);

      assertEquals(index, pool.addId(id, 0, id.length));
    }
  }
}
