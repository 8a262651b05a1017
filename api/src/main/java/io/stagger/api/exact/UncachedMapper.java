package io.stagger.api.exact;

import java.util.function.BiConsumer;

/** Recomputes a partition's sums for every model. */
final class UncachedMapper<M> implements PartitionMapper<M> {
  private final BiConsumer<M, RowTable> mapFunction;
  private RowTable mappedSums = new RowTable();
  private RowTable combinedSums = new RowTable();

  UncachedMapper(BiConsumer<M, RowTable> mapFunction) {
    this.mapFunction = mapFunction;
  }

  @Override
  public void map(M model) {
    mappedSums = new RowTable();
    mapFunction.accept(model, mappedSums);
  }

  @Override
  public void combine(RowTable changes) {
    changes.addAll(combinedSums, -1);
    changes.addAll(mappedSums, 1);
    combinedSums = mappedSums;
  }
}
