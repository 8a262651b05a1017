package io.stagger.generator.graph;

/** The kinds of generated graph. */
public enum GraphShape {
  /** A crawl in host order, with 30 edges a vertex. */
  WEB(30, 0.2),
  /** The edges of {@link #WEB}, with hashed 63-bit ids and shuffled lines. */
  HASHED(30, 0.2),
  /** The edges of {@link #WEB}, with URLs as ids. */
  URL(30, 0.2),
  /** A crawl with its frontier: 6 edges a vertex, and most vertices dangling. */
  SPARSE(6, 0.7),
  /** Uniformly random targets, so that no partitioning has locality. */
  RANDOM(30, 0.2);

  final int edgesPerVertex;
  final double danglingFraction;

  GraphShape(int edgesPerVertex, double danglingFraction) {
    this.edgesPerVertex = edgesPerVertex;
    this.danglingFraction = danglingFraction;
  }
}
