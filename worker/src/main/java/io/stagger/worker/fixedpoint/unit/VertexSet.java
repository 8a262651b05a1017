package io.stagger.worker.fixedpoint.unit;

/** Numbers some vertices of a unit in ascending order, in 1.5 bits for each vertex. Immutable. */
final class VertexSet {
  static final VertexSet EMPTY = new VertexSet(new int[0]);

  private final int[] vertices;
  private final long[] words;

  /** The number of members before each word. */
  private final int[] ranks;

  /** {@code vertices} must be strictly ascending. */
  VertexSet(int[] vertices) {
    this.vertices = vertices;
    words = new long[vertices.length == 0 ? 0 : vertices[vertices.length - 1] / Long.SIZE + 1];
    ranks = new int[words.length];
    for (int index = vertices.length - 1; index >= 0; index--) {
      words[vertices[index] >>> 6] |= 1L << vertices[index];
      ranks[vertices[index] >>> 6] = index;
    }
  }

  int getCount() {
    return vertices.length;
  }

  int getVertex(int index) {
    return vertices[index];
  }

  /** Returns the index of {@code vertex}, or -1 if it is no member. */
  int findIndex(int vertex) {
    int word = vertex >>> 6;
    return word >= words.length || (words[word] & 1L << vertex) == 0
        ? -1
        : ranks[word] + Long.bitCount(words[word] & ((1L << vertex) - 1));
  }
}
