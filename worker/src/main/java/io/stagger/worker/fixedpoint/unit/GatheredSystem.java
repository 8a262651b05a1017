package io.stagger.worker.fixedpoint.unit;

import it.unimi.dsi.fastutil.doubles.DoubleArrayList;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.function.DoublePredicate;
import java.util.stream.IntStream;

/**
 * The equations of some vertices of all units, in which the other vertices are constant. Their
 * solution is the limit of any number of hops. It only chooses new values, so a poor one costs time
 * and nothing else.
 */
public final class GatheredSystem {
  /** A larger component is solved by pushes, because elimination takes cubic time. */
  private static final int MAX_ELIMINATED_VERTICES = 128;

  /** Pushes end at this share of a component's residual. */
  private static final double REMAINING_SHARE = 1e-3;

  /** Bounds the time of the pushes, in passes over all edges of a component. */
  private static final int MAX_PUSH_PASSES = 256;

  private final DoublePredicate isValidValue;
  private final List<GatheredPart> parts;

  /** The index of each part's first vertex, followed by the vertex count. */
  private final int[] firstIndexes;

  private final int[] offsets;

  /** The index of each edge's target, or -1 if it is not in the system. */
  private final int[] targets;

  private final double[] coefficients;
  private final double[] values;
  private final double[] residuals;
  private final double[] changes;

  /** Each vertex's position in the component that is being eliminated, or -1. */
  private final int[] positions;

  private final double[] matrix =
      new double[MAX_ELIMINATED_VERTICES * (MAX_ELIMINATED_VERTICES + 1)];

  private GatheredSystem(DoublePredicate isValidValue, List<GatheredPart> parts) {
    this.isValidValue = isValidValue;
    this.parts = parts;
    firstIndexes = new int[parts.size() + 1];
    for (int unit = 0; unit < parts.size(); unit++) {
      firstIndexes[unit + 1] = firstIndexes[unit] + parts.get(unit).vertices().length;
    }
    int vertexCount = firstIndexes[parts.size()];
    offsets = new int[vertexCount + 1];
    targets = new int[parts.stream().mapToInt(part -> part.targets().length).sum()];
    coefficients = new double[targets.length];
    values = new double[vertexCount];
    residuals = new double[vertexCount];
    changes = new double[vertexCount];
    positions = new int[vertexCount];
    Arrays.fill(positions, -1);
    VertexSet[] members =
        parts.stream().map(part -> new VertexSet(part.vertices())).toArray(VertexSet[]::new);
    for (int unit = 0; unit < parts.size(); unit++) {
      copyPart(unit, members);
    }
  }

  /**
   * Returns the input of {@link Unit#applyCorrection} for each unit.
   *
   * @param parts the result of {@link Unit#gatherSlowVertices} for each unit, in their order
   */
  public static List<ByteBuffer> computeCorrections(
      DoublePredicate isValidValue, List<ByteBuffer> parts) {
    GatheredSystem system =
        new GatheredSystem(isValidValue, parts.stream().map(GatheredPart::decode).toList());
    StrongComponents.listComponents(system.offsets, system.targets).forEach(system::solveComponent);
    return system.encodeCorrections();
  }

  private void copyPart(int unit, VertexSet[] members) {
    GatheredPart part = parts.get(unit);
    int first = firstIndexes[unit];
    int firstEdge = offsets[first];
    int count = part.vertices().length;
    System.arraycopy(part.values(), 0, values, first, count);
    System.arraycopy(part.residuals(), 0, residuals, first, count);
    System.arraycopy(part.coefficients(), 0, coefficients, firstEdge, part.targets().length);
    for (int index = 1; index <= count; index++) {
      offsets[first + index] = firstEdge + part.offsets()[index];
    }
    for (int edge = 0; edge < part.targets().length; edge++) {
      int targetUnit =
          part.targetUnits()[edge] == GatheredPart.NEAR ? unit : part.targetUnits()[edge];
      int index = members[targetUnit].findIndex(part.targets()[edge]);
      targets[firstEdge + edge] = index < 0 ? -1 : firstIndexes[targetUnit] + index;
    }
  }

  /** All components with edges to {@code component} have been solved. */
  private void solveComponent(int[] component) {
    if (component.length <= MAX_ELIMINATED_VERTICES) {
      eliminateVertices(component);
    } else {
      pushResiduals(component);
    }
  }

  /** The matrix of a contraction is diagonally dominant by columns, and so needs no pivoting. */
  private void eliminateVertices(int[] component) {
    int count = component.length;
    int width = count + 1;
    fillMatrix(component);
    for (int pivot = 0; pivot < count; pivot++) {
      for (int row = pivot + 1; row < count; row++) {
        if (matrix[row * width + pivot] != 0) {
          subtractRow(pivot, row, width);
        }
      }
    }
    for (int row = count - 1; row >= 0; row--) {
      double sum = matrix[row * width + count];
      for (int column = row + 1; column < count; column++) {
        sum -= matrix[row * width + column] * matrix[column * width + count];
      }
      matrix[row * width + count] = sum / matrix[row * width + row];
      changeValue(component[row], matrix[row * width + count]);
      positions[component[row]] = -1;
    }
  }

  /** Each row ends with the residual of its vertex. */
  private void fillMatrix(int[] component) {
    int width = component.length + 1;
    Arrays.fill(matrix, 0, component.length * width, 0);
    for (int position = 0; position < component.length; position++) {
      positions[component[position]] = position;
      matrix[position * width + position] = 1;
      matrix[position * width + component.length] = residuals[component[position]];
    }
    for (int source : component) {
      for (int edge = offsets[source]; edge < offsets[source + 1]; edge++) {
        if (targets[edge] >= 0 && positions[targets[edge]] >= 0) {
          matrix[positions[targets[edge]] * width + positions[source]] -= coefficients[edge];
        }
      }
    }
  }

  private void subtractRow(int pivot, int row, int width) {
    double factor = matrix[row * width + pivot] / matrix[pivot * width + pivot];
    for (int column = pivot + 1; column < width; column++) {
      matrix[row * width + column] -= factor * matrix[pivot * width + column];
    }
  }

  private void pushResiduals(int[] component) {
    double norm = 0;
    long size = 0;
    for (int vertex : component) {
      norm += Math.abs(residuals[vertex]);
      size += computeSize(vertex);
    }
    double threshold = REMAINING_SHARE * norm / (double) size;
    for (long work = 0, passWork = 1; passWork > 0 && work < MAX_PUSH_PASSES * size; ) {
      passWork = pushLargeResiduals(component, threshold);
      work += passWork + component.length;
    }
  }

  private int computeSize(int vertex) {
    return SlowSubgraph.VERTEX_SIZE + offsets[vertex + 1] - offsets[vertex];
  }

  /** Runs one pass, and returns the size of the vertices that it has pushed. */
  private long pushLargeResiduals(int[] component, double threshold) {
    long work = 0;
    for (int vertex : component) {
      if (Math.abs(residuals[vertex]) > threshold * computeSize(vertex)) {
        changeValue(vertex, residuals[vertex]);
        work += computeSize(vertex);
      }
    }
    return work;
  }

  /** An invalid value is left to the sweeps. */
  private void changeValue(int vertex, double change) {
    double value = values[vertex] + (changes[vertex] + change);
    if (!Double.isFinite(value) || !isValidValue.test(value)) {
      return;
    }
    changes[vertex] += change;
    residuals[vertex] -= change;
    for (int edge = offsets[vertex]; edge < offsets[vertex + 1]; edge++) {
      if (targets[edge] >= 0) {
        residuals[targets[edge]] += coefficients[edge] * change;
      }
    }
  }

  private List<ByteBuffer> encodeCorrections() {
    IntArrayList[] farTargets = new IntArrayList[parts.size()];
    DoubleArrayList[] inboundChanges = new DoubleArrayList[parts.size()];
    Arrays.setAll(farTargets, _ -> new IntArrayList());
    Arrays.setAll(inboundChanges, _ -> new DoubleArrayList());
    for (int unit = 0; unit < parts.size(); unit++) {
      GatheredPart part = parts.get(unit);
      for (int index = 0; index < part.vertices().length; index++) {
        for (int edge = part.offsets()[index]; edge < part.offsets()[index + 1]; edge++) {
          int targetUnit = part.targetUnits()[edge];
          if (targetUnit != GatheredPart.NEAR) {
            farTargets[targetUnit].add(part.targets()[edge]);
            inboundChanges[targetUnit].add(
                part.coefficients()[edge] * changes[firstIndexes[unit] + index]);
          }
        }
      }
    }
    return IntStream.range(0, parts.size())
        .mapToObj(unit ->
            new Correction(
                    parts.get(unit).vertices(),
                    farTargets[unit].toIntArray(),
                    Arrays.copyOfRange(changes, firstIndexes[unit], firstIndexes[unit + 1]),
                    inboundChanges[unit].toDoubleArray())
                .encode())
        .toList();
  }
}
