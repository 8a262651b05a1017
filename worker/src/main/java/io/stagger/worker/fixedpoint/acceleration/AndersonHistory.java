package io.stagger.worker.fixedpoint.acceleration;

import it.unimi.dsi.fastutil.doubles.DoubleArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * A partition's part of Anderson acceleration: the results of the last steps and their changes. The
 * next step starts from the combination of the results whose combined change has the least norm.
 */
public final class AndersonHistory {
  private static final int MAX_ENTRY_COUNT = 4;

  /** Keeps the Gram matrix positive definite when changes are nearly parallel. */
  private static final double REGULARIZATION = 1e-9;

  /** {@code products} has the dot products of {@code change} with earlier changes, then itself. */
  private record Entry(double[] result, float[] change, double[] products) {}

  private final List<Entry> entries = new ArrayList<>();
  private final List<Entry> unusedEntries = new ArrayList<>();

  /**
   * Records a step from {@code start} to {@code result}, and returns this part of the Gram matrix.
   */
  public double[] recordStep(double[] start, double[] result) {
    if (entries.size() == MAX_ENTRY_COUNT) {
      unusedEntries.add(entries.removeFirst());
    }
    Entry entry =
        unusedEntries.isEmpty()
            ? new Entry(
                new double[start.length], new float[start.length], new double[MAX_ENTRY_COUNT])
            : unusedEntries.removeLast();
    System.arraycopy(result, 0, entry.result, 0, result.length);
    subtractVectors(result, start, entry.change);
    entries.add(entry);
    for (int age = 0; age < entries.size(); age++) {
      entry.products[age] = computeDotProduct(entry.change, entries.reversed().get(age).change);
    }
    DoubleArrayList gram = new DoubleArrayList();
    for (int row = 0; row < entries.size(); row++) {
      for (int column = 0; column <= row; column++) {
        gram.add(entries.get(row).products[row - column]);
      }
    }
    return gram.toDoubleArray();
  }

  /** Sets {@code output} to the combination of the results. {@code weights} sum to 1. */
  public void mixResults(List<Double> weights, double[] output) {
    double[] last = entries.getLast().result;
    System.arraycopy(last, 0, output, 0, last.length);
    for (int index = 0; index < weights.size() - 1; index++) {
      addDifference(weights.get(index), entries.get(index).result, last, output);
    }
  }

  public void clearEntries() {
    unusedEntries.addAll(entries);
    entries.clear();
  }

  /** Returns the weights for the sum of all parts of a Gram matrix, or none if it is singular. */
  public static List<Double> computeWeights(List<Double> gram) {
    int size = (int) Math.sqrt(2 * gram.size());
    double[][] system = new double[size][size + 1];
    for (int row = 0, index = 0; row < size; row++) {
      for (int column = 0; column <= row; column++) {
        system[row][column] = gram.get(index++);
        system[column][row] = system[row][column];
      }
      system[row][row] *= 1 + REGULARIZATION;
      system[row][size] = 1;
    }
    // A positive definite matrix needs no pivoting.
    for (int pivot = 0; pivot < size; pivot++) {
      for (int row = 0; row < size; row++) {
        double factor = row == pivot ? 0 : system[row][pivot] / system[pivot][pivot];
        for (int column = pivot; column <= size; column++) {
          system[row][column] -= factor * system[pivot][column];
        }
      }
    }
    double[] solution = new double[size];
    Arrays.setAll(solution, row -> system[row][size] / system[row][row]);
    double sum = Arrays.stream(solution).sum();
    return size > 1 && sum > 0 && Double.isFinite(sum)
        ? Arrays.stream(solution).mapToObj(weight -> weight / sum).toList()
        : List.of();
  }

  private static void subtractVectors(double[] left, double[] right, float[] output) {
    for (int index = 0; index < output.length; index++) {
      output[index] = (float) (left[index] - right[index]);
    }
  }

  private static double computeDotProduct(float[] left, float[] right) {
    double sum = 0;
    for (int index = 0; index < left.length; index++) {
      sum += (double) left[index] * right[index];
    }
    return sum;
  }

  private static void addDifference(double weight, double[] left, double[] right, double[] output) {
    for (int index = 0; index < output.length; index++) {
      output[index] += weight * (left[index] - right[index]);
    }
  }
}
