package io.stagger.worker.graphimport.phases;

import io.stagger.worker.graphimport.pieces.EdgeRuns;
import io.stagger.worker.graphimport.pieces.IdPool;
import io.stagger.worker.graphimport.pieces.PageCodec;
import io.stagger.worker.graphimport.pieces.PageHeader;
import io.stagger.worker.pipeline.Piece;
import io.stagger.worker.pipeline.TaskContext;
import java.util.List;
import java.util.function.ObjIntConsumer;

/** Precedes the decoding of all pages of a range, which a hub can make far larger than planned. */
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

  private final RangePlan plan;

  HubAdmission(RangePlan plan) {
    this.plan = plan;
  }

  /** Refuses a hub above the limit with its count, and reserves the memory for {@code pages}. */
  void admitPages(List<Piece> pages, TaskContext context) {
    SizeLimits limits = new SizeLimits(plan.getSettings());
    long edgeCount =
        pages.stream().mapToLong(page -> PageHeader.readHeader(page).edgeCount()).sum();
    if (edgeCount > limits.getMaxOutDegree()) {
      MajorityVote vote = new MajorityVote();
      visitRuns(pages, vote::addRun);
      long[] degree = {0};
      visitRuns(pages, (id, count) -> degree[0] += id.equals(vote.source) ? count : 0);
      if (degree[0] > limits.getMaxOutDegree()) {
        throw limits.createDegreeFailure(vote.source, degree[0], false);
      }
    }
    context.reserveMemory(SizeLimits.estimateMemoryBytes(edgeCount, plan.getSettings().weighted()));
  }

  /** Passes the source and the edge count of each run, and holds only one page at a time. */
  private void visitRuns(List<Piece> pages, ObjIntConsumer<String> visitor) {
    for (Piece page : pages) {
      IdPool pool = plan.createPool();
      EdgeRuns runs = new PageCodec(pool).readPages(List.of(page), plan.getSettings().weighted());
      PageHeader header = PageHeader.readHeader(page);
      for (int run = 0; run < header.runCount(); run++) {
        // A page that continues a run has no offsets of its own.
        visitor.accept(
            pool.formatId(runs.sources[run], plan.isUnsigned()),
            header.runCount() == 1 ? header.edgeCount() : runs.getDegree(run));
      }
    }
  }
}
