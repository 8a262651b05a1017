package io.stagger.algorithms.kmeans.kernel;

import static io.stagger.algorithms.kmeans.kernel.Panel.WIDTH;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import java.util.SplittableRandom;

/** Checks oneDNN's products once. Without VNNI, it saturates silently unless rows have 7 bits. */
final class Int8SelfTest {
  private static final int ROW_COUNT = Multiplier.MAX_ROW_COUNT;
  private static final int DIMENSION_COUNT = 20;

  /** The largest magnitude in a row for which products are exact, or 0 if oneDNN is unusable. */
  static final int MAX_ROW_DIGIT = findMaxRowDigit();

  private Int8SelfTest() {}

  private static int findMaxRowDigit() {
    String reason = "its self-test gave wrong products";
    try {
      for (int maxDigit : new int[] {127, 63}) {
        if (hasExactProducts(2 * maxDigit + 1)) {
          return maxDigit;
        }
      }
    } catch (LinkageError | IllegalStateException e) {
      reason = String.valueOf(e.getCause() == null ? e : e.getCause());
    }
    System.getLogger(Int8SelfTest.class.getName())
        .log(
            System.Logger.Level.WARNING,
            "k-means uses its slower Java kernel, because oneDNN is unusable: " + reason);
    return 0;
  }

  private static boolean hasExactProducts(int rowMask) {
    byte[] rows = new byte[ROW_COUNT * DIMENSION_COUNT];
    byte[] panel = new byte[DIMENSION_COUNT * WIDTH];
    SplittableRandom random = new SplittableRandom(0);
    random.nextBytes(panel);
    Arrays.fill(panel, 0, 4, (byte) 127);
    Arrays.fill(panel, 4, 8, (byte) -127);
    int[] expected = new int[ROW_COUNT * WIDTH];
    for (int index = 0; index < rows.length; index++) {
      int value = index < 4 ? rowMask : random.nextInt() & rowMask;
      rows[index] = (byte) value;
      int dimension = index % DIMENSION_COUNT;
      for (int column = 0; column < WIDTH; column++) {
        expected[index / DIMENSION_COUNT * WIDTH + column] +=
            value * panel[(dimension / 4 * WIDTH + column) * 4 + dimension % 4];
      }
    }
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment products = arena.allocate(JAVA_INT, expected.length);
      OneDnn.Kernel kernel = OneDnn.createKernel(ROW_COUNT, DIMENSION_COUNT, DIMENSION_COUNT);
      if (OneDnn.USES_TILES) {
        OneDnn.configureTiles(kernel.tileConfiguration().address());
      }
      OneDnn.executeKernel(
          kernel.address(),
          arena.allocateFrom(JAVA_BYTE, rows).address(),
          arena.allocateFrom(JAVA_BYTE, panel).address(),
          products.address(),
          arena.allocate(RowBatch.WORKSPACE_BYTES).address());
      return Arrays.equals(products.toArray(JAVA_INT), expected);
    }
  }
}
