package io.stagger.worker.fixedpoint.unit;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Tarjan's algorithm, without recursion. */
final class StrongComponents {
  private static final int UNVISITED = 0;
  private static final int FINISHED = Integer.MAX_VALUE;

  private final int[] offsets;
  private final int[] targets;
  private final int[] nextEdges;

  /** Each vertex's height on {@link #stack}, and the least height that it reaches. */
  private final int[] heights;

  private final int[] minHeights;
  private final IntArrayList stack = new IntArrayList();
  private final IntArrayList path = new IntArrayList();
  private final List<int[]> components = new ArrayList<>();

  private StrongComponents(int[] offsets, int[] targets) {
    this.offsets = offsets;
    this.targets = targets;
    nextEdges = offsets.clone();
    heights = new int[offsets.length - 1];
    minHeights = new int[heights.length];
  }

  /**
   * Lists the components in topological order, and the vertices of each in depth-first order.
   * Ignores the edges with a negative target.
   */
  static List<int[]> listComponents(int[] offsets, int[] targets) {
    StrongComponents search = new StrongComponents(offsets, targets);
    for (int vertex = 0; vertex < search.heights.length; vertex++) {
      if (search.heights[vertex] == UNVISITED) {
        search.searchFrom(vertex);
      }
    }
    return search.components.reversed();
  }

  private void searchFrom(int start) {
    enterVertex(start);
    while (!path.isEmpty()) {
      int vertex = path.topInt();
      if (nextEdges[vertex] == offsets[vertex + 1]) {
        leaveVertex(path.popInt());
        continue;
      }
      int target = targets[nextEdges[vertex]++];
      if (target >= 0 && heights[target] == UNVISITED) {
        enterVertex(target);
      } else if (target >= 0) {
        minHeights[vertex] = Math.min(minHeights[vertex], heights[target]);
      }
    }
  }

  private void enterVertex(int vertex) {
    path.add(vertex);
    stack.add(vertex);
    heights[vertex] = stack.size();
    minHeights[vertex] = stack.size();
  }

  private void leaveVertex(int vertex) {
    if (minHeights[vertex] < heights[vertex]) {
      minHeights[path.topInt()] = Math.min(minHeights[path.topInt()], minHeights[vertex]);
      return;
    }
    int start = heights[vertex] - 1;
    int[] component = Arrays.copyOfRange(stack.elements(), start, stack.size());
    stack.size(start);
    for (int member : component) {
      heights[member] = FINISHED;
    }
    components.add(component);
  }
}
