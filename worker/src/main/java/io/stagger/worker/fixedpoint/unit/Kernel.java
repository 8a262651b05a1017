package io.stagger.worker.fixedpoint.unit;

import static java.util.Objects.requireNonNull;

import io.stagger.api.fixedpoint.FixedPointJob;
import io.stagger.api.fixedpoint.VertexProgram;
import java.io.IOException;
import java.io.InputStream;
import java.lang.invoke.MethodHandles;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/**
 * The loops that call a job's functions for each edge or vertex. Thread-safe.
 *
 * <p>An array of contributions has a length that is a power of two and exceeds the vertex count.
 * Its last element is the identity.
 */
abstract class Kernel {
  /** A longer row is combined in chunks of this many edges, which bounds its rounding error. */
  static final int CHUNK_EDGES = 256;

  /**
   * A separate copy of {@link InlinedKernel} for each job class but the first. The JIT compiler
   * keeps type profiles by call site, so it inlines the job's functions whatever else the worker
   * has run.
   */
  private static final ClassValue<Class<? extends Kernel>> KERNEL_CLASSES =
      new ClassValue<>() {
        private final AtomicBoolean originalAssigned = new AtomicBoolean();

        @Override
        protected Class<? extends Kernel> computeValue(Class<?> jobClass) {
          // Only the original has profiles in the AOT cache, and a process's first job needs them
          // most; see journal/pagerank-sweeps.md.
          if (!originalAssigned.getAndSet(true)) {
            return InlinedKernel.class;
          }
          try (InputStream classFile = Kernel.class.getResourceAsStream("InlinedKernel.class")) {
            return MethodHandles.lookup()
                .defineHiddenClass(requireNonNull(classFile).readAllBytes(), true)
                .lookupClass()
                .asSubclass(Kernel.class);
          } catch (IOException | IllegalAccessException e) {
            throw new IllegalStateException("cannot define the kernel of " + jobClass, e);
          }
        }
      };

  static Kernel create(FixedPointJob job) {
    try {
      return KERNEL_CLASSES
          .get(job.getClass())
          .getDeclaredConstructor(FixedPointJob.class)
          .newInstance(job);
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException("cannot create the kernel of " + job.getClass(), e);
    }
  }

  /**
   * Updates the vertices of the loaded tile, and returns their total change. The sweep is
   * Gauss-Seidel if the output arrays are the input arrays, and otherwise Jacobi.
   *
   * @param onInvalid runs in place of each invalid update, or is null to apply all updates
   */
  abstract double sweepTile(
      EdgeBuffer tile,
      VertexProgram program,
      double[] inbound,
      double[] values,
      double[] contributions,
      double[] nextValues,
      double[] nextContributions,
      @Nullable Runnable onInvalid);

  /**
   * Stores the {@link ShortFloats} change of each contribution of a linear job's {@code tile}, and
   * moves each value so that this change is exact. Returns the L1 norm of the moves.
   *
   * @param initialValues the values before the change, from the tile's first vertex
   */
  abstract double roundChanges(
      EdgeBuffer tile,
      VertexProgram program,
      double[] initialValues,
      double[] values,
      double[] contributions,
      short[] changes,
      short[] valueMoves);

  abstract void mapValues(VertexProgram program, double[] values, double[] contributions);

  /**
   * Combines the first {@code edgeCount} loaded far edges by row, and returns the number of rows
   * that end among them. The next element of {@code rows} gets the edges after the last end.
   */
  abstract int combineFarEdges(
      EdgeBuffer edges, int edgeCount, double[] contributions, double[] rows);

  /**
   * As {@link #combineFarEdges} for the {@link ShortFloats} changes of a linear job, from
   * differences of prefix sums. That is faster, but a row's rounding error is relative to all the
   * edges, so certificates do not use it.
   */
  abstract int sumFarEdges(EdgeBuffer edges, int edgeCount, short[] changes, double[] rows);

  /** Combines {@code count} entries into {@code output}, at their positions minus {@code base}. */
  abstract void scatterValues(
      double[] entries,
      int firstEntry,
      int[] positions,
      int firstPosition,
      int count,
      double[] output,
      int base);

  /** As {@link #scatterValues}, and sets an entry to 1 if it changes the output, or else to 0. */
  abstract void scatterMinima(
      double[] entries,
      int firstEntry,
      int[] positions,
      int firstPosition,
      int count,
      double[] output);
}
