package io.stagger.reference.pagerank;

import io.stagger.formats.IdType;
import java.nio.IntBuffer;

/**
 * A large graph, described by an equitable partition of its vertices into cells. The vertices of a
 * cell have equally many out-edges, and equally many in-edges from each cell. Each quotient edge
 * stands for the same number of edges.
 */
public interface QuotientGraph {
  /** Identifies the graph, so that reports on different graphs are not merged. */
  String getName();

  long getEdgeCount();

  /** Returns the source cell of each quotient edge. */
  IntBuffer getSourceCells();

  /** Returns the target cell of each quotient edge. */
  IntBuffer getTargetCells();

  /** Returns the number of vertices in each cell. Vertices are numbered from 0 without gaps. */
  int[] listCellSizes();

  int findCell(long vertex);

  IdType getIdType();

  /** Returns the vertex that has the integer {@code id}, or -1. */
  long findVertex(long id);

  /** Returns the vertex that has the string {@code id}, or -1. */
  long findVertex(String id);
}
