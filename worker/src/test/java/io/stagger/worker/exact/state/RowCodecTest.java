package io.stagger.worker.exact.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.stagger.api.exact.RowTable;
import io.stagger.worker.runtime.Messenger;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class RowCodecTest {
  @Test
  void concatenatedEncodingsDecodeToTheirSumAtEveryWidthAndShift() {
    SplittableRandom random = new SplittableRandom(1);
    RowTable table = new RowTable();
    for (int index = 0; index < 64 * 64; index++) {
      int rightShift = index / 64;
      int leftShift = index % 64;
      LongStream values = random.longs(random.nextInt(1, 70));
      table.putRow(random.nextLong(), values.map(v -> (v >> rightShift) << leftShift).toArray());
    }
    table.putRow(0, new long[] {Long.MIN_VALUE, Long.MAX_VALUE, 0, -1});
    table.removeZeroRows();
    ByteBuffer encoded = RowCodec.encodeRows(table, table.listKeys());

    RowTable sum = new RowTable();
    RowCodec.addEncodings(
        List.of(Messenger.concatenateBuffers(List.of(encoded, encoded)), encoded), sum);

    assertThat(sum.listKeys()).isEqualTo(table.listKeys());
    for (long key : table.listKeys()) {
      assertThat(sum.findRow(key))
          .isEqualTo(LongStream.of(table.findRow(key)).map(value -> 3 * value).toArray());
    }
  }

  @Test
  void omitsUnchangedRows() {
    RowTable table = new RowTable();
    table.putRow(7, new long[100]);
    assertThat(RowCodec.encodeRows(table, table.listKeys()).remaining()).isZero();
  }
}
