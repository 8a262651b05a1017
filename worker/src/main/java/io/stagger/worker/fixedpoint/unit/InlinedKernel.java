package io.stagger.worker.fixedpoint.unit;

import io.stagger.api.fixedpoint.FixedPointJob;
import io.stagger.api.fixedpoint.VertexProgram;
import org.jspecify.annotations.Nullable;

/** {@link Kernel#create} also copies this class, so it must have no lambda and no nested class. */
final class InlinedKernel extends Kernel {
  private final FixedPointJob job;
  private final double identity;

  InlinedKernel(FixedPointJob job) {
    this.job = job;
    identity = job.getIdentity();
  }

  @Override
  double sweepTile(
      EdgeBuffer tile,
      VertexProgram program,
      double[] inbound,
      double[] values,
      double[] contributions,
      double[] nextValues,
      double[] nextContributions,
      @Nullable Runnable onInvalid) {
    int[] offsets = tile.nearOffsets;
    short[] sources = tile.nearSources;
    int firstVertex = tile.firstVertex;
    int maxShortLength = tile.isWeighted ? -1 : CHUNK_EDGES;
    double change = 0;
    for (int vertex = firstVertex, end = tile.endVertex; vertex != end; vertex++) {
      int from = offsets[vertex - firstVertex];
      int to = offsets[vertex - firstVertex + 1];
      double near =
          to - from <= maxShortLength
              ? combineChunk(sources, from, to, vertex, contributions)
              : combineLongRow(tile, from, to, vertex, contributions);
      double value = values[vertex];
      double next = program.update(vertex, value, job.combine(near, inbound[vertex]));
      if (!job.isValidValue(next) && onInvalid != null) {
        onInvalid.run();
        next = value;
      }
      change += job.measureChange(value, next);
      nextValues[vertex] = next;
      nextContributions[vertex] = program.map(vertex, next);
    }
    return change;
  }

  /**
   * The last one to three edges take no branch: the index of a missing one has all bits set, and so
   * selects the identity.
   */
  private double combineChunk(short[] sources, int from, int to, int vertex, double[] terms) {
    int mask = terms.length - 1;
    int tailLength = (to - from) & 3;
    int tail = to - tailLength;
    double total =
        job.combine(
            job.combine(
                terms[((vertex + sources[tail]) | (tailLength - 1) >> 31) & mask],
                terms[((vertex + sources[tail + 1]) | (tailLength - 2) >> 31) & mask]),
            terms[((vertex + sources[tail + 2]) | (tailLength - 3) >> 31) & mask]);
    // With !=, the JIT compiler does not unroll this loop, which mostly has few iterations.
    for (int edge = from; edge != tail; edge += 4) {
      double lower =
          job.combine(
              terms[(vertex + sources[edge]) & mask], terms[(vertex + sources[edge + 1]) & mask]);
      double upper =
          job.combine(
              terms[(vertex + sources[edge + 2]) & mask],
              terms[(vertex + sources[edge + 3]) & mask]);
      total = job.combine(total, job.combine(lower, upper));
    }
    return total;
  }

  private double combineLongRow(EdgeBuffer tile, int from, int to, int vertex, double[] terms) {
    if (to - from > CHUNK_EDGES) {
      return combineHalves(tile, from, to, vertex, terms);
    }
    return tile.isWeighted
        ? combineWeightedChunk(tile, from, to, vertex, terms)
        : combineChunk(tile.nearSources, from, to, vertex, terms);
  }

  private double combineHalves(EdgeBuffer tile, int from, int to, int vertex, double[] terms) {
    int middle = (from + to) >>> 1;
    return job.combine(
        combineLongRow(tile, from, middle, vertex, terms),
        combineLongRow(tile, middle, to, vertex, terms));
  }

  private double combineWeightedChunk(
      EdgeBuffer tile, int from, int to, int vertex, double[] terms) {
    short[] sources = tile.nearSources;
    double[] weights = tile.weights;
    int mask = terms.length - 1;
    double total = identity;
    for (int edge = from; edge != to; edge++) {
      total =
          job.combine(
              total, job.applyWeight(terms[(vertex + sources[edge]) & mask], weights[edge]));
    }
    return total;
  }

  @Override
  double roundChanges(
      EdgeBuffer tile,
      VertexProgram program,
      double[] initialValues,
      double[] values,
      double[] contributions,
      short[] changes,
      short[] valueMoves) {
    int firstVertex = tile.firstVertex;
    double norm = 0;
    for (int vertex = firstVertex, end = tile.endVertex; vertex < end; vertex++) {
      double initialValue = initialValues[vertex - firstVertex];
      double valueChange = values[vertex] - initialValue;
      double change = program.map(vertex, valueChange);
      short code = ShortFloats.encodeNearest(change);
      // The addend avoids a branch on a change of 0, which then keeps its value.
      double divisor = Math.abs(change) + Double.MIN_NORMAL;
      double next =
          values[vertex]
              + valueChange
                  * ((Math.abs(ShortFloats.decodeValue(code)) - Math.abs(change)) / divisor);
      if (!job.isValidValue(next)) {
        code = ShortFloats.encodeTowardZero(change);
        next = initialValue + valueChange * (Math.abs(ShortFloats.decodeValue(code)) / divisor);
        // The sum itself can round past a bound. The next totals repair the unpublished rest.
        next = job.isValidValue(next) ? next : values[vertex];
      }
      changes[vertex] = code;
      valueMoves[vertex] = ShortFloats.encodeNearest(next - values[vertex]);
      norm += Math.abs(next - values[vertex]);
      values[vertex] = next;
      contributions[vertex] = program.map(vertex, next);
    }
    return norm;
  }

  @Override
  void mapValues(VertexProgram program, double[] values, double[] contributions) {
    for (int vertex = 0; vertex < values.length; vertex++) {
      contributions[vertex] = program.map(vertex, values[vertex]);
    }
  }

  @Override
  int combineFarEdges(EdgeBuffer edges, int edgeCount, double[] contributions, double[] rows) {
    int[] sources = edges.farSources;
    double[] weights = edges.weights;
    boolean isWeighted = edges.isWeighted;
    int mask = contributions.length - 1;
    // The loads miss the cache, and overlap only in a loop of their own.
    double[] terms = edges.farTerms;
    for (int edge = 0; edge < edgeCount; edge++) {
      double term = contributions[sources[edge] & mask];
      terms[edge] = isWeighted ? job.applyWeight(term, weights[edge]) : term;
    }
    long identityBits = Double.doubleToRawLongBits(identity);
    double total = identity;
    int row = 0;
    for (int edge = 0; edge < edgeCount; edge++) {
      total = job.combine(total, terms[edge]);
      rows[row] = total;
      long endMask = sources[edge] >> 31;
      total =
          Double.longBitsToDouble(
              (Double.doubleToRawLongBits(total) & ~endMask) | (identityBits & endMask));
      row -= (int) endMask;
    }
    rows[row] = total;
    return row;
  }

  @Override
  int sumFarEdges(EdgeBuffer edges, int edgeCount, short[] changes, double[] rows) {
    int[] sources = edges.farSources;
    double[] weights = edges.weights;
    boolean isWeighted = edges.isWeighted;
    int mask = changes.length - 1;
    double sum = 0;
    int rowCount = 0;
    for (int edge = 0; edge < edgeCount; edge++) {
      double term = ShortFloats.decodeValue(changes[sources[edge] & mask]);
      sum += isWeighted ? job.applyWeight(term, weights[edge]) : term;
      rows[rowCount] = sum;
      rowCount += sources[edge] >>> 31;
    }
    rows[rowCount] = sum;
    double previous = 0;
    for (int row = 0; row <= rowCount; row++) {
      double prefixSum = rows[row];
      rows[row] = prefixSum - previous;
      previous = prefixSum;
    }
    return rowCount;
  }

  @Override
  void scatterValues(
      double[] entries,
      int firstEntry,
      int[] positions,
      int firstPosition,
      int count,
      double[] output,
      int base) {
    for (int index = 0; index < count; index++) {
      int position = positions[firstPosition + index] - base;
      output[position] = job.combine(output[position], entries[firstEntry + index]);
    }
  }

  @Override
  void scatterMinima(
      double[] entries,
      int firstEntry,
      int[] positions,
      int firstPosition,
      int count,
      double[] output) {
    for (int index = 0; index < count; index++) {
      int position = positions[firstPosition + index];
      double previous = output[position];
      double next = job.combine(previous, entries[firstEntry + index]);
      boolean hasChanged = Double.doubleToRawLongBits(previous) != Double.doubleToRawLongBits(next);
      entries[firstEntry + index] = hasChanged ? 1 : 0;
      output[position] = next;
    }
  }
}
