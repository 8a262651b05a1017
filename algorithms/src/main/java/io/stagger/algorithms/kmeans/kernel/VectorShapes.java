package io.stagger.algorithms.kmeans.kernel;

import jdk.incubator.vector.DoubleVector;
import jdk.incubator.vector.FloatVector;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.VectorOperators;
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
  static final VectorSpecies<Double> DOUBLES = DoubleVector.SPECIES_PREFERRED;
  static final VectorSpecies<Integer> INTS = IntVector.SPECIES_PREFERRED;
  static final VectorSpecies<Long> LONGS = LongVector.SPECIES_PREFERRED;

  /** The number of 32-bit lanes. */
  static final int LANES = FLOATS.length();

  static final boolean HAS_AVX2 = LANES >= 8 && !"aarch64".equals(System.getProperty("os.arch"));

  /**
   * The compiler would hoist all broadcasts of a step, and spill the 16 registers of AVX2. A fence
   * between rows stops it, and emits no instruction on x86.
   */
  static final boolean PREVENTS_HOISTING = HAS_AVX2 && LANES == 8;

  static {
    // The Vector API resolves each operation at its first use. With profiles from the AOT cache, C2
    // may compile a method during its first loop, and an unresolved operation after that loop then
    // makes the loop spill registers. These are the operations that follow a loop.
    FloatVector floats = FloatVector.zero(FLOATS);
    var _ = floats.fma(floats, floats).add(floats).reduceLanes(VectorOperators.ADD);
    var _ = DoubleVector.zero(DOUBLES).reduceLanes(VectorOperators.ADD);
    var _ = IntVector.zero(INTS).lanewise(VectorOperators.LSHL, 1).reduceLanes(VectorOperators.MIN);
    var _ = LongVector.zero(LONGS).lanewise(VectorOperators.LSHL, 1);
  }

  private VectorShapes() {}
}
