package io.stagger.worker.graphimport.ids;

import io.stagger.api.graph.VertexIds;
import io.stagger.worker.graphimport.exchange.Lane;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Numbers the distinct ids of one lane. Used once, by one thread at a time. */
public abstract sealed class IdDictionary permits NumericDictionary, TextDictionary {
  private static final String TASK_NAME = "index ids";

  public static IdDictionary create(boolean textIds) {
    return textIds ? new TextDictionary() : new NumericDictionary();
  }

  /**
   * Copies the first {@code count} of {@code ids}.
   *
   * @return an array in which sorting stores the index of each of these ids
   */
  public abstract int[] addIds(VertexIds ids, int count);

  public final int[] addIds(VertexIds ids) {
    return addIds(ids, ids.getCount());
  }

  /** Returns an indexer of {@code parts}, which have this class, in constant time. */
  abstract Indexer createIndexer(List<IdDictionary> parts);

  /** Returns the distinct ids in ascending order, and fills the arrays of {@link #addIds}. */
  public final VertexIds sortIds() {
    Indexer indexer = createIndexer(List.of(this));
    indexer.scanColumns(0);
    VertexIds ids = indexer.listSegment(0);
    indexer.storeIndexes(0, new int[] {0, ids.getCount()});
    return ids;
  }

  /**
   * Builds one id table with the siblings of {@code lane}, and fills the arrays of {@link #addIds}
   * with indexes into it. This is a collective operation.
   */
  public final CompletableFuture<IdSegment> sortSharedIds(Lane lane) {
    int part = lane.getSiblingIndex();
    CompletableFuture<Indexer> created =
        lane.combineWithSiblings(CompletableFuture.completedFuture(this), this::createIndexer);
    CompletableFuture<Indexer> scanned =
        lane.computeAfter(
            created,
            TASK_NAME,
            indexer -> {
              indexer.scanColumns(part);
              return indexer;
            });
    CompletableFuture<VertexIds> listed =
        lane.computeAfter(
            lane.combineWithSiblings(scanned, List::getFirst),
            TASK_NAME,
            indexer -> indexer.listSegment(part));
    return lane.computeAfter(
        lane.combineWithSiblings(listed, IdDictionary::listSegmentStarts),
        TASK_NAME,
        starts -> {
          created.join().storeIndexes(part, starts);
          return new IdSegment(listed.join(), starts[part], starts[starts.length - 1]);
        });
  }

  private static int[] listSegmentStarts(List<VertexIds> segments) {
    int[] starts = new int[segments.size() + 1];
    for (int part = 0; part < segments.size(); part++) {
      starts[part + 1] = Math.addExact(starts[part], segments.get(part).getCount());
    }
    return starts;
  }
}
