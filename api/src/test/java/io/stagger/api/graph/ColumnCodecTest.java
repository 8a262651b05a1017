package io.stagger.api.graph;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stagger.api.StaggerException;
import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ColumnCodecTest {
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 3, 4, 5, 1023, 1024, 1025, 5000})
  void roundTripsValuesOfEveryWidth(int count) {
    SplittableRandom random = new SplittableRandom(count);
    int[] wideInts = random.ints(count).toArray();
    int[] mixedInts = random.ints(count).map(value -> value >> random.nextInt(32)).toArray();
    long[] longs = random.longs(count).map(value -> value >> random.nextInt(64)).toArray();
    double[] doubles = random.doubles(count).toArray();

    ColumnReader reader =
        new ColumnReader(
            new ColumnWriter()
                .writeInts(wideInts)
                .writeLongs(longs)
                .writeDoubles(doubles)
                .writeInts(mixedInts)
                .toBuffer());

    assertThat(reader.readInts()).isEqualTo(wideInts);
    assertThat(reader.readLongs()).isEqualTo(longs);
    assertThat(reader.readDoubles()).isEqualTo(doubles);
    assertThat(reader.readInts()).isEqualTo(mixedInts);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 63, 64, 65, 1000})
  void roundTripsPackedValuesOfEveryWidth(int count) {
    SplittableRandom random = new SplittableRandom(count);
    ColumnWriter writer = new ColumnWriter();
    for (int width = 0; width <= Long.SIZE; width++) {
      long mask = width == 0 ? 0 : -1L >>> (Long.SIZE - width);
      long[] longs = random.longs(count).map(value -> value & mask).toArray();
      long[] sortedLongs = Arrays.stream(longs).sorted().toArray();
      int[] ints = Arrays.stream(sortedLongs).mapToInt(value -> (int) value).toArray();
      writer.writePackedLongs(longs, 0, count).writePackedLongs(sortedLongs, 0, count);

      ColumnReader reader = new ColumnReader(writer.writePackedInts(ints, 0, count).drainBuffer());

      assertThat(reader.readPackedLongs()).isEqualTo(longs);
      assertThat(reader.readPackedLongs()).isEqualTo(sortedLongs);
      assertThat(reader.readPackedInts()).isEqualTo(ints);
    }
  }

  @Test
  void decodesPartialGroupWithoutOverwritingNeighbors() {
    int[] values = {1, 2, 3, 4, 5};

    new ColumnReader(new ColumnWriter().writeInts(new int[] {9}).toBuffer()).readInts(values, 1);

    assertThat(values).containsExactly(1, 9, 3, 4, 5);
  }

  @Test
  void storesConsecutiveValuesInTenBitsEach() {
    int[] values = IntStream.range(1 << 30, (1 << 30) + 10_000).toArray();

    assertThat(new ColumnWriter().writeInts(values).toBuffer().remaining()).isLessThan(12_600);
  }

  @Test
  void rejectsBlockOfUnknownVersion() {
    MemorySegment block = MemorySegment.ofBuffer(new ColumnWriter().writeInt(99).toBuffer());

    assertThatThrownBy(() -> GraphBlockCodec.decodePartition(block))
        .isInstanceOf(StaggerException.class)
        .hasMessageContaining("format version 99");
  }
}
