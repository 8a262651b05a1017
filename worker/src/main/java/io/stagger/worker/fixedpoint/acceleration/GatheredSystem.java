package io.stagger.worker.fixedpoint.acceleration;

import com.google.protobuf.ByteString;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Solves {@code correction = residual + A correction} on the gathered vertices, where A has the
 * edges among them. It pushes residuals along edges, in depth-first order, so one pass carries a
 * residual around a whole cycle. Most slow sets are small, and each converges in the cache.
 */
public final class GatheredSystem {
  /** The share of its residual that a tree may leave. The other vertices' errors exceed it. */
  private static final double RESIDUAL_SHARE = 2e-3;

  /** The squared cosine from which two passes count as terms of a geometric series. */
  private static final double MIN_ALIGNMENT = 0.95;

  /** A transient can look like a series whose ratio is nearly 1. */
  private static final double MAX_SERIES_SUM = 10;

  private static final int MAX_PASS_COUNT = 200;

  private final int[] edgeOffsets;
  private final int[] edgeTargets;
  private final float[] edgeFactors;
  private final float[] residuals;
  private final float[] corrections;

  /** What each vertex pushed in the last pass. */
  private final float[] pushes;

  /** A tree is extrapolated again only after its passes have halved, so it cannot diverge. */
  private double extrapolationLimit;

  private GatheredSystem(List<Subgraph> parts) {
    int vertexCount = parts.stream().mapToInt(part -> part.vertices().length).sum();
    residuals = new float[vertexCount];
    corrections = new float[vertexCount];
    pushes = new float[vertexCount];
    Int2IntOpenHashMap ordinals = new Int2IntOpenHashMap(vertexCount);
    ordinals.defaultReturnValue(-1);
    for (Subgraph part : parts) {
      addVertices(part, ordinals);
    }
    edgeOffsets = new int[vertexCount + 1];
    edgeTargets = new int[parts.stream().mapToInt(part -> part.targets().length).sum()];
    edgeFactors = new float[edgeTargets.length];
    int first = 0;
    for (Subgraph part : parts) {
      addEdges(part, first, ordinals);
      first += part.vertices().length;
    }
  }

  /** Returns the float32 corrections of each partition of {@code subgraphs}. */
  public static Map<Integer, ByteString> solveSubgraphs(Map<Integer, ByteString> subgraphs) {
    Map<Integer, Subgraph> parts = new TreeMap<>();
    subgraphs.forEach((partition, content) -> parts.put(partition, Subgraph.decode(content)));
    GatheredSystem system = new GatheredSystem(List.copyOf(parts.values()));
    system.solveTrees();
    ByteBuffer output = ByteBuffer.allocate(Float.BYTES * system.corrections.length);
    output.asFloatBuffer().put(system.corrections);
    Map<Integer, ByteString> solution = new TreeMap<>();
    parts.forEach((partition, part) ->
        solution.put(partition, ByteString.copyFrom(output, Float.BYTES * part.vertices().length)));
    return solution;
  }

  private void addVertices(Subgraph part, Int2IntOpenHashMap ordinals) {
    System.arraycopy(part.residuals(), 0, residuals, ordinals.size(), part.vertices().length);
    for (int vertex : part.vertices()) {
      ordinals.put(vertex, ordinals.size());
    }
  }

  /** Sorts the edges to gathered vertices by source. Overwrites the targets of {@code part}. */
  private void addEdges(Subgraph part, int first, Int2IntOpenHashMap ordinals) {
    int[] targets = part.targets();
    int[] positions = new int[part.vertices().length + 1];
    positions[0] = edgeOffsets[first];
    for (int edge = 0; edge < targets.length; edge++) {
      targets[edge] = ordinals.get(targets[edge]);
      positions[part.sources()[edge] + 1] += targets[edge] >= 0 ? 1 : 0;
    }
    for (int index = 1; index < positions.length; index++) {
      positions[index] += positions[index - 1];
    }
    System.arraycopy(positions, 0, edgeOffsets, first, positions.length);
    for (int edge = 0; edge < targets.length; edge++) {
      if (targets[edge] >= 0) {
        int source = part.sources()[edge];
        edgeTargets[positions[source]] = targets[edge];
        edgeFactors[positions[source]++] =
            part.factors()[source] * (part.weights().length == 0 ? 1 : part.weights()[edge]);
      }
    }
  }

  /** No edge leads from a depth-first tree to a later one, so each is solved once, last first. */
  private void solveTrees() {
    int[] nextEdges = new int[residuals.length];
    Arrays.fill(nextEdges, -1);
    IntArrayList postorder = new IntArrayList(residuals.length);
    IntArrayList treeStarts = new IntArrayList();
    IntArrayList stack = new IntArrayList();
    for (int root = 0; root < residuals.length; root++) {
      if (nextEdges[root] < 0) {
        treeStarts.add(postorder.size());
        visitTree(root, nextEdges, stack, postorder);
      }
    }
    for (int end = residuals.length; end > 0; end = treeStarts.popInt()) {
      solveTree(postorder.elements(), treeStarts.topInt(), end);
    }
  }

  private void visitTree(int root, int[] nextEdges, IntArrayList stack, IntArrayList postorder) {
    nextEdges[root] = edgeOffsets[root];
    stack.push(root);
    while (!stack.isEmpty()) {
      int vertex = stack.topInt();
      if (nextEdges[vertex] == edgeOffsets[vertex + 1]) {
        postorder.add(stack.popInt());
        continue;
      }
      int target = edgeTargets[nextEdges[vertex]++];
      if (nextEdges[target] < 0) {
        nextEdges[target] = edgeOffsets[target];
        stack.push(target);
      }
    }
  }

  private void solveTree(int[] postorder, int from, int to) {
    extrapolationLimit = Double.POSITIVE_INFINITY;
    double limit = RESIDUAL_SHARE * pushResiduals(postorder, from, to);
    int passCount = 1;
    while (passCount < MAX_PASS_COUNT && pushResiduals(postorder, from, to) > limit) {
      passCount++;
    }
  }

  /** Runs one pass, and the rest of a geometric series at once. Returns the pass's magnitude. */
  private double pushResiduals(int[] postorder, int from, int to) {
    double square = 0;
    double product = 0;
    double previousSquare = 0;
    for (int index = to - 1; index >= from; index--) {
      int vertex = postorder[index];
      double residual = residuals[vertex];
      double previous = pushes[vertex];
      square += residual * residual;
      product += residual * previous;
      previousSquare += previous * previous;
      pushes[vertex] = residuals[vertex];
      pushAmount(vertex, residuals[vertex]);
    }
    if (square < Math.min(previousSquare, extrapolationLimit)
        && product * product > MIN_ALIGNMENT * square * previousSquare) {
      extrapolationLimit = square / 4;
      repeatPushes(
          postorder,
          from,
          to,
          (float) Math.min(MAX_SERIES_SUM, product / (previousSquare - product)));
    }
    return Math.sqrt(square);
  }

  private void repeatPushes(int[] postorder, int from, int to, float factor) {
    for (int index = from; index < to; index++) {
      pushAmount(postorder[index], factor * pushes[postorder[index]]);
      pushes[postorder[index]] = 0;
    }
  }

  /** Keeps the residuals consistent with the corrections, whatever {@code amount} is. */
  private void pushAmount(int vertex, float amount) {
    residuals[vertex] -= amount;
    corrections[vertex] += amount;
    for (int edge = edgeOffsets[vertex], end = edgeOffsets[vertex + 1]; edge != end; edge++) {
      residuals[edgeTargets[edge]] += edgeFactors[edge] * amount;
    }
  }
}
