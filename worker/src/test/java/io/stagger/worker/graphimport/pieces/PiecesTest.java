package io.stagger.worker.graphimport.pieces;

import static io.stagger.worker.graphimport.pieces.IntegerIdPool.INTEGERS;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.Arrays;
import java.util.Comparator;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Compares the codecs, sorts and searches with plain ones, on awkward sizes and extreme values. */
class PiecesTest {
  private static final int[] COUNTS = {0, 1, 2, 7, 511, 512, 513, 3000};

  private final SplittableRandom random = new SplittableRandom(1);

  @Test
  void decodesColumnsOfEveryWidth() {
    for (int width = 0; width <= Long.SIZE; width++) {
      for (int count : COUNTS) {
        long[] values = drawValues(count, width);
        double[] doubles = Arrays.stream(values).mapToDouble(Double::longBitsToDouble).toArray();
        PieceWriter writer = new PieceWriter().writeLongArray(values).writeDeltas(values, 0, count);
        PieceReader reader = new PieceReader(writer.writeDoubles(doubles, 0, count).toByteArray());

        assertArrayEquals(values, reader.readLongArray());
        long[] decodedValues = new long[count];
        reader.readDeltas(decodedValues, 0, count);
        assertArrayEquals(values, decodedValues);
        double[] decodedDoubles = new double[count];
        reader.readDoubles(decodedDoubles, 0, count);
        assertArrayEquals(doubles, decodedDoubles);
      }
    }
  }

  @Test
  void sortsAndDividesIntegersOfEveryWidth() {
    for (int width = 0; width <= Long.SIZE; width++) {
      for (int count : COUNTS) {
        assertOrderAndRanges(INTEGERS, drawValues(count, width), Long::compare);
      }
    }
  }

  @Test
  void sortsAndDividesStringsWithZerosAndLongCommonPrefixes() {
    for (int maxLength : new int[] {2, 9, 20, 1200}) {
      for (int count : COUNTS) {
        TextIdPool pool = new TextIdPool();
        byte[][] bytesByHandle = new byte[count][];
        long[] ids = new long[count];
        for (int index = 0; index < count; index++) {
          byte[] bytes = new byte[random.nextInt(maxLength)];
          for (int change = 0; change < 3 && bytes.length > 0; change++) {
            bytes[random.nextInt(bytes.length)] = (byte) (127 * random.nextInt(3));
          }
          ids[index] = pool.addId(bytes, 0, bytes.length);
          bytesByHandle[(int) ids[index]] = bytes;
        }

        assertOrderAndRanges(
            pool,
            ids,
            Comparator.comparing(id -> bytesByHandle[id.intValue()], Arrays::compareUnsigned));
        PieceWriter writer = new PieceWriter();
        pool.writeIdArray(ids, writer);
        assertArrayEquals(ids, new TextIdPool().readIdArray(new PieceReader(writer.toByteArray())));
      }
    }
  }

  private void assertOrderAndRanges(IdPool pool, long[] ids, Comparator<Long> comparator) {
    int[] order = pool.computeOrder(ids, ids.length);
    assertEquals(
        IntStream.range(0, ids.length)
            .boxed()
            .sorted(Comparator.comparing(index -> ids[index], comparator))
            .toList(),
        Arrays.stream(order).boxed().toList());
    long[] sortedIds = Permutations.gatherLongs(ids, order);
    long[] splitters = Arrays.stream(sortedIds).filter(_ -> random.nextInt(100) == 0).toArray();
    int[] expectedRanges = new int[ids.length];
    Arrays.setAll(
        expectedRanges,
        index ->
            (int)
                Arrays.stream(splitters)
                    .filter(splitter -> comparator.compare(splitter, ids[index]) <= 0)
                    .count());
    IdRanges ranges = new IdRanges(pool, splitters);
    assertArrayEquals(expectedRanges, ranges.findRanges(ids, ids.length));
    assertArrayEquals(
        Permutations.computeGroupOffsets(expectedRanges, splitters.length + 1),
        ranges.findOffsets(sortedIds));
  }

  /** Half of the columns have mostly small values, which select the variable width. */
  private long[] drawValues(int count, int width) {
    boolean isSkewed = random.nextBoolean();
    return random
        .longs(count)
        .map(value -> width == 0 ? 0 : value >>> (Long.SIZE - width))
        .map(value -> isSkewed && random.nextInt(8) > 0 ? value >>> random.nextInt(64) : value)
        .toArray();
  }
}
