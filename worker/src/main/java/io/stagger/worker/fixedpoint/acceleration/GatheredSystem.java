package io.stagger.worker.fixedpoint.acceleration;

import com.google.protobuf.ByteString;
import io.stagger.api.graph.ColumnReader;
import io.stagger.api.graph.ColumnWriter;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntUnaryOperator;
import java.util.stream.Stream;

/**
 * One solver's part of {@code correction = residual + A correction}, where A has the edges among
 * all gathered vertices. A pass pushes residuals along edges in depth-first order, so it carries a
 * residual along a whole path. Each method that takes or returns a list has one element for each
 * solver, and the caller exchanges them. One thread at a time uses a system.
 */
public final class GatheredSystem {
  /** Short calls let the JIT compiler replace a pass without on-stack replacement. */
  private static final int VERTICES_PER_CALL = 256;

  private final Map<Integer, Subgraph> parts = new TreeMap<>();
  private final int vertexCount;
  private final Int2IntOpenHashMap ordinals;

  /** For each solver, the index among all edges of {@link #parts} of each edge that leads to it. */
  private final List<IntArrayList> outboundEdges;

  /** For each solver, the vertex for each value that it sends. */
  private final List<int[]> inboundVertices = new ArrayList<>();

  /** Each solver's range of {@link #residuals}, which collects what a pass pushes to it. */
  private final int[] outboundOffsets;

  /** The index in {@link #residuals} of each edge's target, or -1 if it is not gathered. */
  private final int[] resolvedTargets;

  private final int[] edgeOffsets;
  private final float[] corrections;
  private int[] edgeTargets = new int[0];
  private float[] edgeFactors = new float[0];
  private float[] residuals = new float[0];
  private int[] postorder = new int[0];

  /** {@code subgraphs} has the gathered vertices of each of this solver's partitions. */
  public GatheredSystem(Map<Integer, ByteString> subgraphs, int solverCount) {
    subgraphs.forEach((partition, content) -> parts.put(partition, Subgraph.decode(content)));
    vertexCount = parts.values().stream().mapToInt(part -> part.vertices().length).sum();
    ordinals = new Int2IntOpenHashMap(vertexCount, Int2IntOpenHashMap.FAST_LOAD_FACTOR);
    ordinals.defaultReturnValue(-1);
    parts.values().forEach(this::addVertices);
    outboundEdges = Stream.generate(IntArrayList::new).limit(solverCount).toList();
    outboundOffsets = new int[solverCount + 1];
    resolvedTargets =
        new int[parts.values().stream().mapToInt(part -> part.targets().length).sum()];
    edgeOffsets = new int[vertexCount + 1];
    corrections = new float[vertexCount];
  }

  private void addVertices(Subgraph part) {
    for (int vertex : part.vertices()) {
      ordinals.put(vertex, ordinals.size());
    }
  }

  /** Returns the targets of the edges to each other solver, for its {@link #assignSlots}. */
  public List<ByteString> listTargets(IntUnaryOperator solverOfVertex, int localSolver) {
    List<IntArrayList> targets = outboundEdges.stream().map(_ -> new IntArrayList()).toList();
    int firstEdge = 0;
    for (Subgraph part : parts.values()) {
      routeEdges(part.targets(), firstEdge, solverOfVertex, localSolver, targets);
      firstEdge += part.targets().length;
    }
    return targets.stream().map(list -> encodeInts(list.toIntArray())).toList();
  }

  private void routeEdges(
      int[] targets,
      int firstEdge,
      IntUnaryOperator solverOfVertex,
      int localSolver,
      List<IntArrayList> outboundTargets) {
    for (int edge = 0; edge < targets.length; edge++) {
      int solver = solverOfVertex.applyAsInt(targets[edge]);
      if (solver == localSolver) {
        resolvedTargets[firstEdge + edge] = ordinals.get(targets[edge]);
      } else {
        outboundEdges.get(solver).add(firstEdge + edge);
        outboundTargets.get(solver).add(targets[edge]);
      }
    }
  }

  /**
   * Returns the index of each of {@code targets} among the values that its solver will send, or -1
   * for a target that is not gathered.
   */
  public List<ByteString> assignSlots(List<ByteString> targets) {
    int[] slotsByVertex = new int[vertexCount];
    return targets.stream().map(list -> assignSlots(decodeInts(list), slotsByVertex)).toList();
  }

  private ByteString assignSlots(int[] targets, int[] slotsByVertex) {
    Arrays.fill(slotsByVertex, -1);
    IntArrayList vertices = new IntArrayList();
    for (int edge = 0; edge < targets.length; edge++) {
      int vertex = ordinals.get(targets[edge]);
      if (vertex >= 0 && slotsByVertex[vertex] < 0) {
        slotsByVertex[vertex] = vertices.size();
        vertices.add(vertex);
      }
      targets[edge] = vertex < 0 ? -1 : slotsByVertex[vertex];
    }
    inboundVertices.add(vertices.toIntArray());
    return encodeInts(targets);
  }

  /** Prepares the passes, with the results of each solver's {@link #assignSlots}. */
  public void buildEdges(List<ByteString> slots) {
    outboundOffsets[0] = vertexCount;
    for (int solver = 0; solver < slots.size(); solver++) {
      resolveOutboundEdges(solver, decodeInts(slots.get(solver)));
    }
    residuals = new float[outboundOffsets[slots.size()]];
    edgeTargets = new int[resolvedTargets.length];
    edgeFactors = new float[resolvedTargets.length];
    int firstVertex = 0;
    int firstEdge = 0;
    for (Subgraph part : parts.values()) {
      System.arraycopy(part.residuals(), 0, residuals, firstVertex, part.vertices().length);
      addEdges(part, firstVertex, firstEdge);
      firstVertex += part.vertices().length;
      firstEdge += part.targets().length;
    }
    int[] nextEdges = new int[vertexCount];
    Arrays.fill(nextEdges, -1);
    IntArrayList order = new IntArrayList(vertexCount);
    IntArrayList stack = new IntArrayList();
    for (int root = 0; root < vertexCount; root++) {
      visitTree(root, nextEdges, stack, order);
    }
    postorder = order.elements();
  }

  private void resolveOutboundEdges(int solver, int[] slots) {
    int[] edges = outboundEdges.get(solver).elements();
    int slotCount = 0;
    for (int index = 0; index < slots.length; index++) {
      resolvedTargets[edges[index]] =
          slots[index] < 0 ? -1 : outboundOffsets[solver] + slots[index];
      slotCount = Math.max(slotCount, slots[index] + 1);
    }
    outboundOffsets[solver + 1] = outboundOffsets[solver] + slotCount;
  }

  /** Sorts the edges to gathered vertices by source. */
  private void addEdges(Subgraph part, int firstVertex, int firstEdge) {
    int[] sources = part.sources();
    int[] positions = new int[part.vertices().length + 1];
    positions[0] = edgeOffsets[firstVertex];
    for (int edge = 0; edge < sources.length; edge++) {
      positions[sources[edge] + 1] += resolvedTargets[firstEdge + edge] >= 0 ? 1 : 0;
    }
    for (int index = 1; index < positions.length; index++) {
      positions[index] += positions[index - 1];
    }
    System.arraycopy(positions, 0, edgeOffsets, firstVertex, positions.length);
    for (int edge = 0; edge < sources.length; edge++) {
      if (resolvedTargets[firstEdge + edge] >= 0) {
        int source = sources[edge];
        edgeTargets[positions[source]] = resolvedTargets[firstEdge + edge];
        edgeFactors[positions[source]++] =
            part.factors()[source] * (part.weights().length == 0 ? 1 : part.weights()[edge]);
      }
    }
  }

  private void visitTree(int root, int[] nextEdges, IntArrayList stack, IntArrayList order) {
    if (nextEdges[root] >= 0) {
      return;
    }
    nextEdges[root] = edgeOffsets[root];
    stack.push(root);
    while (!stack.isEmpty()) {
      int vertex = stack.topInt();
      if (nextEdges[vertex] == edgeOffsets[vertex + 1]) {
        order.add(stack.popInt());
        continue;
      }
      int target = edgeTargets[nextEdges[vertex]++];
      if (target < vertexCount && nextEdges[target] < 0) {
        nextEdges[target] = edgeOffsets[target];
        stack.push(target);
      }
    }
  }

  /** Starts another solve on the same vertices, with each partition's encoded residuals. */
  public void resetResiduals(Map<Integer, ByteString> residualsByPartition) {
    Arrays.fill(corrections, 0);
    int firstVertex = 0;
    for (ByteString content : new TreeMap<>(residualsByPartition).values()) {
      float[] values = FloatVectors.decodeFloats(content);
      System.arraycopy(values, 0, residuals, firstVertex, values.length);
      firstVertex += values.length;
    }
  }

  /** Runs one pass, and returns the L1 norm of what it added to the corrections. */
  public double pushResiduals() {
    double norm = 0;
    for (int to = vertexCount; to > 0; to -= VERTICES_PER_CALL) {
      norm += pushResiduals(Math.max(0, to - VERTICES_PER_CALL), to);
    }
    return norm;
  }

  private float pushResiduals(int from, int to) {
    float norm = 0;
    for (int index = to - 1; index >= from; index--) {
      int vertex = postorder[index];
      float amount = residuals[vertex];
      residuals[vertex] = 0;
      corrections[vertex] += amount;
      norm += Math.abs(amount);
      for (int edge = edgeOffsets[vertex], end = edgeOffsets[vertex + 1]; edge != end; edge++) {
        residuals[edgeTargets[edge]] += edgeFactors[edge] * amount;
      }
    }
    return norm;
  }

  /**
   * Removes what the passes pushed to each solver, and returns it for its {@link #addResiduals}.
   */
  public List<ByteString> takeOutboundResiduals() {
    List<ByteString> messages = new ArrayList<>();
    for (int solver = 0; solver < outboundEdges.size(); solver++) {
      messages.add(
          FloatVectors.encodeFloats(
              residuals, outboundOffsets[solver], outboundOffsets[solver + 1]));
    }
    Arrays.fill(residuals, vertexCount, residuals.length, 0);
    return messages;
  }

  public void addResiduals(List<ByteString> messages) {
    for (int solver = 0; solver < messages.size(); solver++) {
      addResiduals(messages.get(solver), inboundVertices.get(solver));
    }
  }

  private void addResiduals(ByteString message, int[] vertices) {
    float[] values = FloatVectors.decodeFloats(message);
    for (int slot = 0; slot < vertices.length; slot++) {
      residuals[vertices[slot]] += values[slot];
    }
  }

  /**
   * Ends a solve, and returns the corrections of each partition, for {@link
   * FloatVectors#decodeFloats}.
   */
  public Map<Integer, ByteString> encodeCorrections() {
    for (int vertex = 0; vertex < vertexCount; vertex++) {
      corrections[vertex] += residuals[vertex];
    }
    Map<Integer, ByteString> solution = new TreeMap<>();
    int from = 0;
    for (Map.Entry<Integer, Subgraph> part : parts.entrySet()) {
      int to = from + part.getValue().vertices().length;
      solution.put(part.getKey(), FloatVectors.encodeFloats(corrections, from, to));
      from = to;
    }
    return solution;
  }

  private static ByteString encodeInts(int[] values) {
    return ByteString.copyFrom(new ColumnWriter().writeInts(values).toBuffer());
  }

  private static int[] decodeInts(ByteString content) {
    return new ColumnReader(content.asReadOnlyByteBuffer()).readInts();
  }
}
