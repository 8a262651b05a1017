package io.stagger.algorithms.kmeans.kernel;

import java.lang.foreign.MemorySegment;
import java.nio.ByteOrder;
import jdk.incubator.vector.FloatVector;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.VectorOperators;
import jdk.incubator.vector.VectorShape;
import jdk.incubator.vector.VectorSpecies;

/**
 * The vectors of this CPU, of 128, 256 or 512 bits. Two rules hold for the classes that use them:
 *
 * <ul>
 *   <li>bin/lib/worker.options forbids inlining any method of a class whose name starts with {@code
 *       Vector}, so no loop may call one for each step.
 *   <li>Those options also compile them before the Vector API has a type profile. In a loop, a
 *       vector from the previous iteration must therefore be an argument and not the receiver.
 *       Otherwise the call may stay virtual, and the loop is a hundred times slower.
 * </ul>
 */
final class VectorShapes {
  static final VectorSpecies<Float> FLOATS = FloatVector.SPECIES_PREFERRED;

  static final VectorSpecies<Integer> INTS = IntVector.SPECIES_PREFERRED;

  /** Has as many lanes as {@link #INTS}. */
  static final VectorSpecies<Short> SHORTS =
      VectorSpecies.of(short.class, VectorShape.forBitSize(INTS.vectorBitSize() / 2));

  static final VectorSpecies<Double> DOUBLES = FLOATS.withLanes(double.class);
  static final VectorSpecies<Long> LONGS = FLOATS.withLanes(long.class);

  /** Has as many lanes as {@link #DOUBLES}. */
  static final VectorSpecies<Float> HALF_FLOATS = SHORTS.withLanes(float.class);

  /** The number of 32-bit lanes. */
  static final int LANES = FLOATS.length();

  /** NEON has no intrinsic for compress. */
  static final boolean HAS_COMPRESS = LANES >= 8;

  /** Without the instruction, the Vector API emulates it hundreds of times more slowly. */
  static final boolean HAS_FMA = LANES >= 8 || "aarch64".equals(System.getProperty("os.arch"));

  /** All native memory. As a constant, it costs an access almost no checks. */
  @SuppressWarnings("restricted")
  static final MemorySegment MEMORY = MemorySegment.NULL.reinterpret(Long.MAX_VALUE);

  /** Changes no address, but proves to the compiler that it is within {@link #MEMORY}. */
  static final long ADDRESS_MASK = -1L >>> 2;

  static final int VECTOR_BYTES = LANES * Integer.BYTES;
  static final ByteOrder ORDER = ByteOrder.nativeOrder();

  /** Adding this rounds a small number to the nearest integer, in the low mantissa bits. */
  static final float ROUNDING_OFFSET = 0x1.8p23f;

  static final int ROUNDING_OFFSET_BITS = Float.floatToRawIntBits(ROUNDING_OFFSET);

  static {
    // The Vector API resolves each operation at its first use. With profiles from the AOT cache, C2
    // may compile a method during its first loop, and an unresolved operation after that loop then
    // makes the loop spill registers. These are the operations that follow a loop.
    FloatVector floats = FloatVector.zero(FLOATS);
    var _ = floats.fma(floats, floats).add(floats).reduceLanes(VectorOperators.ADD);

    var _ = IntVector.zero(INTS).lanewise(VectorOperators.LSHL, 1).reduceLanes(VectorOperators.MIN);
    var _ = IntVector.zero(INTS).or(1).reduceLanes(VectorOperators.MAX);
  }

  private VectorShapes() {}

  static int padLength(int length) {
    return Math.ceilDiv(length, LANES) * LANES;
  }
}
