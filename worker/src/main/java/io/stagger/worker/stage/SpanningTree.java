package io.stagger.worker.stage;

/** A tree over workers of an attempt, which each of them derives in the same way. */
public interface SpanningTree {
  int getRoot();

  /** Returns the parent of a worker other than the root. */
  int getParent(int worker);

  int[] listChildren(int worker);
}
