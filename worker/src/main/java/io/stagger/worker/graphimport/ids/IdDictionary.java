package io.stagger.worker.graphimport.ids;

import io.stagger.api.graph.VertexIds;
import io.stagger.worker.runtime.shuffle.ShuffleThread;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Numbers the distinct ids of one thread. Used once, by one thread at a time. */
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
   * Builds one id table with the siblings of {@code thread}, and fills the arrays of {@link
   * #addIds} with indexes into it. This is a collective operation.
   */
  public final CompletableFuture<IdSegment> sortSharedIds(ShuffleThread thread) {
    int part = thread.getSiblingIndex();
    CompletableFuture<Indexer> created =
        thread.combineWithSiblings(CompletableFuture.completedFuture(this), this::createIndexer);
    CompletableFuture<Indexer> scanned =
        thread.computeAfter(
            created,
            TASK_NAME,
            indexer -> {
              indexer.scanColumns(part);
              return indexer;
            });
    CompletableFuture<VertexIds> listed =
        thread.computeAfter(
            thread.combineWithSiblings(scanned, List::getFirst),
            TASK_NAME,
            indexer -> indexer.listSegment(part));
    return thread.computeAfter(
        thread.combineWithSiblings(listed, IdDictionary::listSegmentStarts),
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
