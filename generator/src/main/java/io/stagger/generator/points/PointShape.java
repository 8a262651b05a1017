package io.stagger.generator.points;

/** The kinds of point dataset that the benchmarks time. */
public enum PointShape {
  /** Unit vectors from overlapping topics of Zipf size, with neighbouring rows related. */
  TOPICS,
  /** Unit vectors with uniformly random directions. */
  UNSTRUCTURED,
  /** {@link #TOPICS}, but half of the rows repeat other rows, with Zipf frequencies. */
  DUPLICATES,
  /** {@link #TOPICS}, moved by up to 1,000 in every dimension. */
  FAR_FROM_ORIGIN,
  /** Float16 unit vectors with the spectrum, neighbours and near-duplicates of text embeddings. */
  EMBEDDINGS
}
