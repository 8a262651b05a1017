package io.stagger.worker.stage;

import java.util.HashMap;
import java.util.Map;
import java.util.function.BinaryOperator;
import java.util.function.Consumer;
import java.util.function.ObjIntConsumer;

/**
 * One worker's part in reductions up a {@link SpanningTree}. A reduction takes one value from this
 * worker and one from each child. Confined to the event loop.
 */
public final class TreeReduction<T> {
  private record Partial<T>(T value, int valueCount) {}

  private final int expectedValueCount;
  private final BinaryOperator<T> combiner;
  private final Consumer<T> onSubtreeValue;
  private final Map<Object, Partial<T>> partials = new HashMap<>();

  /**
   * Creates the node of {@code worker}.
   *
   * @param combiner merges two values, in their order of arrival
   * @param sender sends the value of this subtree to the given parent, which passes it to {@link
   *     #addValue}
   * @param onResult gets the value of the whole tree, on the root only
   */
  public TreeReduction(
      SpanningTree tree,
      int worker,
      BinaryOperator<T> combiner,
      ObjIntConsumer<T> sender,
      Consumer<T> onResult) {
    this.combiner = combiner;
    expectedValueCount = tree.listChildren(worker).length + 1;
    onSubtreeValue =
        worker == tree.getRoot() ? onResult : value -> sender.accept(value, tree.getParent(worker));
  }

  /** Adds the value of this worker or of a child to the reduction that {@code key} identifies. */
  public void addValue(Object key, T value) {
    Partial<T> partial =
        partials.merge(
            key,
            new Partial<>(value, 1),
            (previous, _) ->
                new Partial<>(combiner.apply(previous.value, value), previous.valueCount + 1));
    if (partial.valueCount == expectedValueCount) {
      partials.remove(key);
      onSubtreeValue.accept(partial.value);
    }
  }
}
