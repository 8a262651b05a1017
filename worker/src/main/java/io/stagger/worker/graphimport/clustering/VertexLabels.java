package io.stagger.worker.graphimport.clustering;

/**
 * Maps global indexes to labels of equal width and back. Large labels spread furthest, so the
 * mapping scatters them over all owners.
 */
record VertexLabels(int mask) {
  private static final int FACTOR = 0x9E37_79B9;

  /** The inverse of {@link #FACTOR} modulo any power of two up to 2^32. */
  private static final int INVERSE_FACTOR = 0x144C_BC89;

  static VertexLabels create(int vertexCount) {
    return new VertexLabels(-1 >>> Integer.numberOfLeadingZeros(vertexCount));
  }

  int getLabel(int vertex) {
    return (vertex * FACTOR) & mask;
  }

  int getVertex(int label) {
    return (label * INVERSE_FACTOR) & mask;
  }

  int[] listVertices(int[] labels) {
    int[] vertices = new int[labels.length];
    for (int i = 0; i < labels.length; i++) {
      vertices[i] = getVertex(labels[i]);
    }
    return vertices;
  }
}
