package io.stagger.reference.pagerank;

import io.stagger.formats.ReadOptions;
import io.stagger.formats.edge.RowShape;
import io.stagger.formats.file.InputFile;
import it.unimi.dsi.fastutil.doubles.DoubleArrayList;
import it.unimi.dsi.fastutil.doubles.DoubleList;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.Arrays;
import java.util.List;

/** The link probabilities of a graph of fewer than 2^31 edges, stored by target. */
final class TransitionMatrix {
  private final int[] offsets;
  private final int[] sources;
  // Empty if the graph is not weighted.
  private final double[] weights;
  private final double[] outWeights;

  static TransitionMatrix readMatrix(
      VertexIndex index, List<InputFile> files, RowShape shape, ReadOptions options) {
    IntArrayList edgeSources = new IntArrayList();
    IntArrayList edgeTargets = new IntArrayList();
    DoubleArrayList edgeWeights = new DoubleArrayList();
    VertexIndex.RowConsumer edges =
        (source, target, weight) -> {
          edgeSources.add(source);
          edgeTargets.add(target);
          if (shape.hasValue()) {
            edgeWeights.add(weight);
          }
        };
    index.readRows(
        files,
        shape,
        options,
        (source, target, weight) -> {
          edges.acceptRow(source, target, weight);
          if (options.undirected() && source != target) {
            edges.acceptRow(/* source= */ target, /* target= */ source, weight);
          }
        });
    return new TransitionMatrix(index.getVertexCount(), edgeSources, edgeTargets, edgeWeights);
  }

  /** {@code edgeWeights} is empty if the graph is not weighted. */
  TransitionMatrix(
      int vertexCount, IntList edgeSources, IntList edgeTargets, DoubleList edgeWeights) {
    offsets = new int[vertexCount + 1];
    sources = new int[edgeSources.size()];
    weights = new double[edgeWeights.size()];
    outWeights = new double[vertexCount];
    for (int edge = 0; edge < sources.length; edge++) {
      offsets[edgeTargets.getInt(edge)]++;
    }
    Arrays.parallelPrefix(offsets, Integer::sum);
    double[] maxWeights = new double[outWeights.length];
    for (int edge = 0; edge < weights.length; edge++) {
      int source = edgeSources.getInt(edge);
      maxWeights[source] = Math.max(maxWeights[source], edgeWeights.getDouble(edge));
    }
    for (int edge = 0; edge < sources.length; edge++) {
      int position = --offsets[edgeTargets.getInt(edge)];
      sources[position] = edgeSources.getInt(edge);
      if (weights.length > 0) {
        // Keeps the sum of a source's weights, and its inverse, finite.
        int exponent = Math.getExponent(maxWeights[sources[position]]);
        weights[position] = Math.scalb(edgeWeights.getDouble(edge), -exponent);
      }
      outWeights[sources[position]] += getWeight(position);
    }
  }

  /** Returns the rank that arrives over links. {@code ranks} may include vertices with no edge. */
  double[] multiplyVector(double[] ranks) {
    double[] shares = new double[outWeights.length];
    Arrays.parallelSetAll(
        shares, vertex -> outWeights[vertex] == 0 ? 0 : ranks[vertex] / outWeights[vertex]);
    double[] product = new double[ranks.length];
    Arrays.parallelSetAll(
        product,
        vertex ->
            vertex < shares.length ? sumEdges(shares, offsets[vertex], offsets[vertex + 1]) : 0);
    return product;
  }

  // Pairwise summation keeps the rounding error small at vertices with millions of in-links.
  private double sumEdges(double[] shares, int start, int end) {
    if (end - start > 1024) {
      int middle = (start + end) >>> 1;
      return sumEdges(shares, start, middle) + sumEdges(shares, middle, end);
    }
    double sum = 0;
    for (int position = start; position < end; position++) {
      sum += shares[sources[position]] * getWeight(position);
    }
    return sum;
  }

  private double getWeight(int position) {
    return weights.length == 0 ? 1 : weights[position];
  }
}
