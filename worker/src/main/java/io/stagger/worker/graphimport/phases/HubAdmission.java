package io.stagger.worker.graphimport.phases;

import io.stagger.worker.graphimport.pieces.EdgeRuns;
import io.stagger.worker.graphimport.pieces.IdPool;
import io.stagger.worker.graphimport.pieces.PageCodec;
import io.stagger.worker.graphimport.pieces.PageHeader;
import io.stagger.worker.graphimport.pieces.TextIdPool;
import io.stagger.worker.pipeline.Piece;
import io.stagger.worker.pipeline.TaskContext;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.List;
import java.util.function.ObjIntConsumer;

/**
 * Precedes the decoding of all pages of a range, which a hub can make far larger than planned. It
 * holds only one decoded page at a time.
 */
final class HubAdmission {
  /** Finds the source of over half of the edges, if there is one, as Boyer and Moore do. */
  private static final class MajorityVote {
    String source = "";
    long lead;

    void addRun(String id, int degree) {
      if (id.equals(source)) {
        lead += degree;
      } else {
        source = degree > lead ? id : source;
        lead = Math.abs(lead - degree);
      }
    }
  }

  private record Hub(String id, long degree) {}

  /** The pages being decoded and encoded, which only the smallest workers notice. */
  private static final long BUFFER_BYTES = 8 << 20;

  private final RangePlan plan;
  private final SizeLimits limits;

  HubAdmission(RangePlan plan) {
    this.plan = plan;
    limits = new SizeLimits(plan.getSettings());
  }

  /**
   * Refuses a hub that cannot fit with its counts, and reserves the memory for {@code pages}.
   * Returns an empty pool for their ids.
   */
  IdPool admitPages(List<Piece> pages, TaskContext context) {
    long edgeCount =
        pages.stream().mapToLong(page -> PageHeader.readHeader(page).edgeCount()).sum();
    if (edgeCount > limits.getMaxOutDegree()) {
      Hub hub = findHub(pages);
      if (hub.degree > limits.getMaxOutDegree()) {
        throw limits.createDegreeFailure(hub.id, hub.degree, false);
      }
    }
    long byteCount = SizeLimits.estimateMemoryBytes(edgeCount, plan.getSettings().weighted());
    context.reserveMemory(byteCount);
    if (!plan.hasTextHub()) {
      return plan.createPool();
    }
    long textBytes = countTextBytes(pages);
    // The ids are one array, which must fit in the old generation beside all else.
    byteCount += textBytes * 3 / 2 + pages.stream().mapToLong(Piece::length).sum();
    byteCount += Math.min(BUFFER_BYTES, limits.workerMemoryBytes() / 4);
    if (byteCount > limits.workerMemoryBytes()) {
      Hub hub = findHub(pages);
      if (hub.degree > edgeCount / 2) {
        throw limits.createTextFailure(hub.id, hub.degree, textBytes, byteCount);
      }
    }
    context.reserveMemory(byteCount);
    return new TextIdPool(textBytes);
  }

  private Hub findHub(List<Piece> pages) {
    MajorityVote vote = new MajorityVote();
    visitRuns(pages, vote::addRun);
    long[] degree = {0};
    visitRuns(pages, (id, count) -> degree[0] += id.equals(vote.source) ? count : 0);
    return new Hub(vote.source, degree[0]);
  }

  /** Passes the source and the edge count of each run. */
  private void visitRuns(List<Piece> pages, ObjIntConsumer<String> visitor) {
    for (Piece page : pages) {
      IdPool pool = plan.createPool();
      EdgeRuns runs = decodePage(page, pool);
      PageHeader header = PageHeader.readHeader(page);
      for (int run = 0; run < header.runCount(); run++) {
        // A page that continues a run has no offsets of its own.
        visitor.accept(
            pool.formatId(runs.sources[run], plan.isUnsigned()),
            header.runCount() == 1 ? header.edgeCount() : runs.getDegree(run));
      }
    }
  }

  /** Returns the length of the string ids that have distinct hashes. */
  private long countTextBytes(List<Piece> pages) {
    LongSet hashes = new LongOpenHashSet();
    long byteCount = 0;
    for (Piece page : pages) {
      TextIdPool pool = new TextIdPool();
      EdgeRuns _ = decodePage(page, pool);
      for (int id = 0; id < pool.getIdCount(); id++) {
        byteCount += hashes.add(pool.hashId(id)) ? pool.getTextLength(id) : 0;
      }
    }
    return byteCount;
  }

  private EdgeRuns decodePage(Piece page, IdPool pool) {
    return new PageCodec(pool).readPages(List.of(page), plan.getSettings().weighted());
  }
}
