package io.stagger.api.exact;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;

class RowTableTest {
  @Test
  void matchesMapAfterRowsAreReplacedAndRemoved() {
    Random random = new Random(1);
    RowTable table = new RowTable();
    Map<Long, Long> expected = new HashMap<>();
    for (int step = 0; step < 20_000; step++) {
      long key = random.nextInt(-5, 1 + step / 100) + (random.nextInt(9) == 0 ? 1L << 32 : 0);
      long value = random.nextInt(-1, 2);
      switch (random.nextInt(8)) {
        case 0 -> {
          table.putRow(key, new long[] {value});
          expected.put(key, value);
        }
        case 1 -> {
          table.removeRow(key);
          expected.remove(key);
        }
        case 2 -> {
          table.removeZeroRows();
          expected.values().removeIf(sum -> sum == 0);
        }
        default -> {
          table.addRow(key, new long[] {value}, 1);
          expected.merge(key, value, Long::sum);
        }
      }
      Long sum = expected.get(key);
      assertThat(table.findRow(key)).isEqualTo(sum == null ? null : new long[] {sum});
    }
  }
}
