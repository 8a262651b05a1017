package io.stagger.api;

/**
 * An algorithm that workers find by name. Implement one of the two contracts that extend this
 * interface, and list the class in {@code META-INF/services/io.stagger.api.Algorithm}.
 */
public interface Algorithm {
  /** Returns the name under which jobs request this algorithm, such as {@code pagerank}. */
  String getName();
}
