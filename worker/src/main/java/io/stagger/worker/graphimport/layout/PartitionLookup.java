package io.stagger.worker.graphimport.layout;

/** Finds the partition of a vertex from a table of its high bits, without a binary search. */
final class PartitionLookup {
  private static final int ENTRIES_PER_PARTITION = 16;

  private final int[] firstVertices;
  private final int shift;
  private final int[] firstPartitions;

  /** Takes the first vertex of each partition, followed by the vertex count. */
  PartitionLookup(int[] firstVertices) {
    this.firstVertices = firstVertices;
    int lastVertex = firstVertices[firstVertices.length - 1] - 1;
    int verticesPerEntry = lastVertex / (ENTRIES_PER_PARTITION * firstVertices.length);
    shift = Integer.SIZE - Integer.numberOfLeadingZeros(verticesPerEntry);
    firstPartitions = new int[(lastVertex >>> shift) + 1];
    for (int entry = 1; entry < firstPartitions.length; entry++) {
      firstPartitions[entry] = scanPartitions(firstPartitions[entry - 1], entry << shift);
    }
  }

  int findPartition(int vertex) {
    return scanPartitions(firstPartitions[vertex >>> shift], vertex);
  }

  private int scanPartitions(int firstPartition, int vertex) {
    int partition = firstPartition;
    while (vertex >= firstVertices[partition + 1]) {
      partition++;
    }
    return partition;
  }
}
