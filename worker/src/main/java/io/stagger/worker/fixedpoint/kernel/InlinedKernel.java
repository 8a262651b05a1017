package io.stagger.worker.fixedpoint.kernel;

import static io.stagger.worker.fixedpoint.kernel.EdgeMatrix.CHUNK_STEPS;
import static io.stagger.worker.fixedpoint.kernel.EdgeMatrix.LANE_COUNT;
import static io.stagger.worker.fixedpoint.kernel.EdgeMatrix.SOURCE_BITS;
import static io.stagger.worker.fixedpoint.kernel.EdgeMatrix.SOURCE_MASK;
import static io.stagger.worker.fixedpoint.kernel.EdgeMatrix.WINDOW_ROWS;

import io.stagger.api.fixedpoint.FixedPointJob;
import io.stagger.api.fixedpoint.VertexProgram;
import java.util.Arrays;

/** {@link Kernel#create} also copies this class, so it must have no lambda and no nested class. */
final class InlinedKernel extends Kernel {
  private static final int DOUBLES_PER_CACHE_LINE = 8;

  private static final float CHANGE_DECAY = 0.25f;

  private final FixedPointJob job;
  private final double identity;

  InlinedKernel(FixedPointJob job) {
    this.job = job;
    identity = job.getIdentity();
  }

  @Override
  public FixedPointJob getJob() {
    return job;
  }

  @Override
  public void scatterValues(
      double[] values,
      int from,
      int count,
      int[] indexes,
      int indexFrom,
      int indexBase,
      double[] output) {
    for (int i = 0; i < count; i++) {
      int index = indexes[indexFrom + i] - indexBase;
      output[index] = job.combine(output[index], values[from + i]);
    }
  }

  @Override
  void combineBands(BandSet set, int from, int to, double[] mapped, double[] output) {
    EdgeMatrix matrix = set.matrix();
    double[] lanes = new double[LANE_COUNT];
    for (int index = from; index < to; index++) {
      int position = matrix.firstRows[set.bands()[index]];
      int windowStart = position - position % WINDOW_ROWS;
      if (startsFullWindow(set, position - windowStart)) {
        lanes[0] = prefetchWindow(output, windowStart);
      }
      int rowCount = combineBand(matrix, set.bands()[index], mapped, lanes);
      double change = 0;
      for (int lane = 0; lane < rowCount; lane++) {
        int row = windowStart + matrix.sortedRows[position + lane];
        change += job.measureChange(output[row], lanes[lane]);
        output[row] = lanes[lane];
      }
      set.changes()[index] = (float) change;
    }
  }

  @Override
  double sweepBands(BandSet set, int from, int to, VertexState vertices) {
    EdgeMatrix matrix = set.matrix();
    VertexProgram program = vertices.program;
    double[] values = vertices.values;
    double[] mapped = vertices.mapped;
    double[] inbound = vertices.inbound;
    double[] lanes = new double[LANE_COUNT];
    double totalChange = 0;
    for (int index = from; index < to; index++) {
      int position = matrix.firstRows[set.bands()[index]];
      int windowStart = position - position % WINDOW_ROWS;
      if (startsFullWindow(set, position - windowStart)) {
        lanes[0] = prefetchVertices(vertices, windowStart);
      }
      int rowCount = combineBand(matrix, set.bands()[index], mapped, lanes);
      double change = 0;
      for (int lane = 0; lane < rowCount; lane++) {
        int vertex = windowStart + matrix.sortedRows[position + lane];
        double value = values[vertex];
        double next = program.update(vertex, value, job.combine(lanes[lane], inbound[vertex]));
        change += job.measureChange(value, next);
        values[vertex] = next;
        mapped[vertex] = program.map(vertex, next);
      }
      // A residual circulates in a cycle, so one small change does not show that a band converged.
      set.changes()[index] = (float) change + CHANGE_DECAY * set.changes()[index];
      totalChange += change;
    }
    return totalChange;
  }

  /** One comparison, since a second branch would deoptimize the caller at the first partial set. */
  private static boolean startsFullWindow(BandSet set, int windowOffset) {
    return (windowOffset | set.countOmittedBands()) == 0;
  }

  /**
   * Loads a window in ascending order, since the hardware cannot prefetch it in band order. The
   * caller must store the result, or the JIT compiler removes the loads.
   */
  private static double prefetchWindow(double[] rows, int windowStart) {
    double sum = 0;
    int end = Math.min(rows.length, windowStart + WINDOW_ROWS);
    for (int row = windowStart; row < end; row += DOUBLES_PER_CACHE_LINE) {
      sum += rows[row];
    }
    return sum;
  }

  /** As {@link #prefetchWindow}. Repeating a few calls of map also loads the program's arrays. */
  private static double prefetchVertices(VertexState vertices, int windowStart) {
    double sum = 0;
    int end = Math.min(vertices.values.length, windowStart + WINDOW_ROWS);
    for (int vertex = windowStart; vertex < end; vertex += DOUBLES_PER_CACHE_LINE) {
      vertices.mapped[vertex] = vertices.program.map(vertex, vertices.values[vertex]);
      sum += vertices.inbound[vertex];
    }
    return sum;
  }

  /** Puts the combination of each row of a band in {@code lanes}, and returns the row count. */
  private int combineBand(EdgeMatrix matrix, int band, double[] mapped, double[] lanes) {
    int firstStep = matrix.firstSteps[band];
    int endStep = matrix.firstSteps[band + 1];
    if (matrix.firstRows[band + 1] - matrix.firstRows[band] == LANE_COUNT) {
      combineSteps(matrix, firstStep, endStep, mapped, lanes);
      return LANE_COUNT;
    }
    double total = identity;
    for (int step = firstStep; step < endStep; step += CHUNK_STEPS) {
      combineSteps(matrix, step, Math.min(endStep, step + CHUNK_STEPS), mapped, lanes);
      double lower = job.combine(job.combine(lanes[0], lanes[1]), lanes[2]);
      double upper = job.combine(job.combine(lanes[3], lanes[4]), lanes[5]);
      total = job.combine(total, job.combine(lower, upper));
    }
    lanes[0] = total;
    return 1;
  }

  private void combineSteps(
      EdgeMatrix matrix, int firstStep, int endStep, double[] mapped, double[] lanes) {
    if (matrix.weights != null) {
      combineWeightedSteps(matrix, matrix.weights, firstStep, endStep, mapped, lanes);
      return;
    }
    long[] sources = matrix.packedSources;

    double lane0 = identity;
    double lane1 = identity;
    double lane2 = identity;
    double lane3 = identity;
    double lane4 = identity;
    double lane5 = identity;
    // With !=, the JIT compiler does not unroll this loop, which mostly has few iterations.
    for (int word = 2 * firstStep; word != 2 * endStep; word += 2) {
      long lower = sources[word];
      long upper = sources[word + 1];
      lane0 = job.combine(lane0, mapped[(int) lower & (mapped.length - 1)]);
      lane1 = job.combine(lane1, mapped[(int) (lower >>> SOURCE_BITS) & (mapped.length - 1)]);
      lane2 = job.combine(lane2, mapped[(int) (lower >>> (2 * SOURCE_BITS)) & (mapped.length - 1)]);
      lane3 = job.combine(lane3, mapped[(int) upper & (mapped.length - 1)]);
      lane4 = job.combine(lane4, mapped[(int) (upper >>> SOURCE_BITS) & (mapped.length - 1)]);
      lane5 = job.combine(lane5, mapped[(int) (upper >>> (2 * SOURCE_BITS)) & (mapped.length - 1)]);
    }
    lanes[0] = lane0;
    lanes[1] = lane1;
    lanes[2] = lane2;
    lanes[3] = lane3;
    lanes[4] = lane4;
    lanes[5] = lane5;
  }

  private void combineWeightedSteps(
      EdgeMatrix matrix,
      double[] weights,
      int firstStep,
      int endStep,
      double[] mapped,
      double[] lanes) {
    Arrays.fill(lanes, identity);
    for (int step = firstStep; step < endStep; step++) {
      for (int lane = 0; lane < LANE_COUNT; lane++) {
        long word = matrix.packedSources[2 * step + lane / 3];
        int source = (int) (word >>> (lane % 3 * SOURCE_BITS)) & SOURCE_MASK;
        if (source != matrix.paddingSource) {
          double weight = weights[LANE_COUNT * step + lane];
          lanes[lane] = job.combine(lanes[lane], job.applyWeight(mapped[source], weight));
        }
      }
    }
  }

  @Override
  double measureChanges(double[] previous, double[] next) {
    double change = 0;
    for (int i = 0; i < next.length; i++) {
      change += job.measureChange(previous[i], next[i]);
    }
    return change;
  }

  @Override
  void mapValues(VertexState vertices) {
    for (int vertex = 0; vertex < vertices.values.length; vertex++) {
      vertices.mapped[vertex] = vertices.program.map(vertex, vertices.values[vertex]);
    }
  }

  @Override
  double updateValues(VertexProgram program, double[] values, double[] combined) {
    double residual = 0;
    for (int vertex = 0; vertex < values.length; vertex++) {
      combined[vertex] = program.update(vertex, values[vertex], combined[vertex]);
      residual += job.measureChange(values[vertex], combined[vertex]);
    }
    return residual;
  }
}
