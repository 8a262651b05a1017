package io.stagger.worker.fixedpoint.unit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class SectionCodecTest {
  private static final int LIST_LENGTH = 1000;
  private static final int[] TARGETS = IntStream.range(0, LIST_LENGTH).map(i -> 300 * i).toArray();

  private final SectionCodec codec = SectionCodec.getThreadInstance();

  private Section encodeSection(int source, int kind, int[] positions, double[] values) {
    codec.reserveEntries(positions.length);
    System.arraycopy(positions, 0, codec.getPositions(), 0, positions.length);
    System.arraycopy(values, 0, codec.getValues(), 0, values.length);
    TargetList list =
        TargetList.encodeTargets(70_000, source, TARGETS, 0, LIST_LENGTH, 0, 300 * LIST_LENGTH);
    Section section =
        SectionCodec.isTotals(kind)
            ? codec.encodeTotals(
                list, positions.length, new Rounding(300, 0, kind == SectionCodec.COMPACT_TOTALS))
            : codec.encodeSection(list, kind, positions.length);
    return Section.decodeFrame(Section.encodeFrame(List.of(section))).getFirst();
  }

  private static int[] drawPositions(SplittableRandom random, double density) {
    return IntStream.range(0, LIST_LENGTH)
        .filter(position -> position == 9 || random.nextDouble() < density)
        .toArray();
  }

  @ParameterizedTest
  @ValueSource(ints = {-1074, -1020, -300, 0, 1000})
  void decodedChangesAndRemaindersAddUpExactly(int exponent) {
    SplittableRandom random = new SplittableRandom(exponent);
    for (int trial = 0; trial < 200; trial++) {
      int[] positions = drawPositions(random, Math.pow(random.nextDouble(1.2), 4));
      int spread = trial % 2 == 0 ? 3 : 400;
      double[] changes = new double[positions.length];
      // 255 / 256 rounds up to the next power of two.
      Arrays.setAll(
          changes,
          _ ->
              Math.scalb(
                  random.nextBoolean() ? 255.0 / 256 : random.nextDouble(-1, 1),
                  exponent - random.nextInt(spread)));
      int source = trial % 3 == 0 ? Section.EXPLICIT : 1 << 20;

      Section section = encodeSection(source, SectionCodec.CHANGES, positions, changes);
      double[] remainders = codec.getValues().clone();
      int count = codec.decodeEntries(section, source == Section.EXPLICIT ? null : TARGETS);

      assertThat(Arrays.copyOf(codec.getPositions(), count))
          .isEqualTo(Arrays.stream(positions).map(position -> TARGETS[position]).toArray());
      double maxChange = Arrays.stream(changes).map(Math::abs).max().orElseThrow();
      assertThat(IntStream.range(0, count))
          .allMatch(entry -> codec.getValues()[entry] + remainders[entry] == changes[entry])
          .allMatch(entry -> Math.abs(remainders[entry]) <= maxChange / 120 + Double.MIN_NORMAL);
    }
  }

  @ParameterizedTest
  @CsvSource({"1, 1.08", "0.5, 1.36", "0.05, 2.4"})
  void choosesACompactEncodingOfPositions(double density, double maxBytesPerValue) {
    SplittableRandom random = new SplittableRandom(1);
    int[] positions = drawPositions(random, density);
    double[] changes = random.doubles(positions.length).toArray();

    Section section = encodeSection(3, SectionCodec.CHANGES, positions, changes);

    assertThat((double) section.getByteCount()).isLessThan(maxBytesPerValue * positions.length);
    double norm = Arrays.stream(changes).sum();
    assertThat(section.getChange()).isBetween(norm * 15 / 16, norm);
  }

  @Test
  void urgentChangesKeepTheirOrderAndRepeatedIndexes() {
    int[] vertices = {300_000, 5, 5, 0};
    double[] changes = {1, -2, 0.5, 3};
    codec.reserveEntries(vertices.length);
    System.arraycopy(vertices, 0, codec.getPositions(), 0, vertices.length);
    System.arraycopy(changes, 0, codec.getValues(), 0, changes.length);

    Section section = codec.encodeUrgentChanges(7, vertices.length);
    Arrays.fill(codec.getPositions(), -1);
    int count = codec.decodeEntries(section, null);

    assertThat(section.getSource()).isEqualTo(Section.EXPLICIT);
    assertThat(Arrays.copyOf(codec.getPositions(), count)).isEqualTo(vertices);
    assertThat(Arrays.copyOf(codec.getValues(), count)).isEqualTo(changes);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 128, 20_000, Integer.MAX_VALUE - 8})
  void aTargetListKeepsAnyOrder(int vertexCount) {
    int[] targets = new SplittableRandom(vertexCount).ints(500, 0, vertexCount).toArray();

    TargetList list = TargetList.encodeTargets(0, 0, targets, 0, targets.length, 0, vertexCount);

    assertThat(list.decodeTargets()).isEqualTo(targets);
  }

  @Test
  void totalsKeepEveryBit() {
    double[] totals = {-0.0, Double.MIN_VALUE, Double.NEGATIVE_INFINITY, Math.PI};
    Section section = encodeSection(0, SectionCodec.TOTALS, new int[] {0, 7, 8, 999}, totals);
    Arrays.fill(codec.getValues(), 0);

    int count = codec.decodeEntries(section, null);

    assertThat(section.getRounding()).isEqualTo(new Rounding(300, 0, false));
    assertThat(Arrays.copyOf(codec.getValues(), count)).isEqualTo(totals);
  }

  @Test
  void compactTotalsBoundTheirError() {
    SplittableRandom random = new SplittableRandom(2);
    for (int trial = 0; trial < 200; trial++) {
      int[] positions = drawPositions(random, Math.pow(random.nextDouble(1.2), 8));
      double[] totals = random.doubles(positions.length, -1, 1).map(x -> 1e-200 / x).toArray();

      Section section = encodeSection(0, SectionCodec.COMPACT_TOTALS, positions, totals);
      int count = codec.decodeEntries(section, null);

      assertThat(Arrays.copyOf(codec.getPositions(), count)).isEqualTo(positions);
      double error =
          IntStream.range(0, count)
              .mapToDouble(i -> Math.abs(codec.getValues()[i] - totals[i]))
              .sum();
      assertThat(section.getRounding().error()).isBetween(error, 1.07 * error);
      assertThat(error).isLessThanOrEqualTo(0x1p-26 * Arrays.stream(totals).map(Math::abs).sum());
    }
  }

  @ParameterizedTest
  @ValueSource(doubles = {Double.MIN_VALUE, 1e-300, 1, 1e300})
  void compactValuesKeepZerosAndSignsAndCountWhatUnderflows(double scale) {
    double[] values = {0, -scale, Math.nextDown(2.0) * scale, 0x1p-60 * scale, 0x1p-70 * scale};
    byte[] bytes = new byte[FloatFormat.COMPACT.computeByteCount(values.length)];
    double[] decoded = new double[values.length];

    double error = FloatFormat.COMPACT.writeValues(values, values.length, bytes, 0);
    FloatFormat.COMPACT.readValues(bytes, 0, decoded, values.length);

    double[] errors = new double[values.length];
    Arrays.setAll(errors, index -> Math.abs(decoded[index] - values[index]));
    assertThat(error).isEqualTo(Arrays.stream(errors).reduce(0, Double::sum));
    assertThat(decoded[0]).isZero();
    assertThat(IntStream.range(1, 4))
        .allMatch(index -> errors[index] <= 0x1p-26 * Math.abs(values[index]) + Double.MIN_NORMAL);
  }

  @Test
  void urgentChangesAndTheirRemaindersKeepTheirSigns() {
    double[] changes = new SplittableRandom(1).doubles(100, -1, 1).map(x -> x * x * x).toArray();
    codec.reserveEntries(changes.length);
    codec.listDensePositions(changes.length);
    System.arraycopy(changes, 0, codec.getValues(), 0, changes.length);

    Section section = codec.encodeUrgentChanges(0, changes.length);
    double[] remainders = codec.getValues().clone();
    int count = codec.decodeEntries(section, null);

    assertThat(IntStream.range(0, count))
        .hasSize(changes.length)
        .allMatch(entry -> codec.getValues()[entry] + remainders[entry] == changes[entry])
        .allMatch(entry -> remainders[entry] * changes[entry] >= 0)
        .allMatch(entry -> Math.abs(remainders[entry]) < 0x1p-13);
  }

  @Test
  void rejectsATruncatedFrame() {
    Section section = encodeSection(0, SectionCodec.MINIMA, new int[] {1}, new double[] {2});
    ByteBuffer frame = Section.encodeFrame(List.of(section));

    assertThatIllegalArgumentException()
        .isThrownBy(() -> Section.decodeFrame(frame.limit(frame.limit() - 1)))
        .withMessageContaining("unit 70000");
  }
}
