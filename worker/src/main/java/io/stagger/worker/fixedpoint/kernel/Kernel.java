package io.stagger.worker.fixedpoint.kernel;

import static java.util.Objects.requireNonNull;

import io.stagger.api.fixedpoint.FixedPointJob;
import io.stagger.api.fixedpoint.VertexProgram;
import java.io.IOException;
import java.io.InputStream;
import java.lang.invoke.MethodHandles;
import java.util.concurrent.atomic.AtomicBoolean;

/** The loops that call a job's functions for each edge or vertex. Thread-safe. */
public abstract class Kernel {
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

  private final ScratchArrays scratch = new ScratchArrays();

  Kernel() {}

  public static Kernel create(FixedPointJob job) {
    try {
      return KERNEL_CLASSES
          .get(job.getClass())
          .getDeclaredConstructor(FixedPointJob.class)
          .newInstance(job);
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException("cannot create the kernel of " + job.getClass(), e);
    }
  }

  public abstract FixedPointJob getJob();

  public ScratchArrays getScratch() {
    return scratch;
  }

  /**
   * Combines {@code values[from + i]} into {@code output[indexes[indexFrom + i] - indexBase]} for
   * each {@code i} below {@code count}.
   */
  public abstract void scatterValues(
      double[] values,
      int from,
      int count,
      int[] indexes,
      int indexFrom,
      int indexBase,
      double[] output);

  /** Sets {@code output[row]} to the combination of each row in a range of {@code set}. */
  abstract void combineBands(BandSet set, int from, int to, double[] mapped, double[] output);

  /** Updates the vertices in a range of {@code set} in place, and returns their total change. */
  abstract double sweepBands(BandSet set, int from, int to, VertexState vertices);

  /** Returns the total change from the start of {@code previous} to {@code next}. */
  abstract double measureChanges(double[] previous, double[] next);

  /** Recomputes the mapped form of every value. */
  abstract void mapValues(VertexState vertices);

  /** Replaces each entry of {@code combined} by the vertex's next value. Returns the residual. */
  abstract double updateValues(VertexProgram program, double[] values, double[] combined);
}
