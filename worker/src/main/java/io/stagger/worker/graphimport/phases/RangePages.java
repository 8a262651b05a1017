package io.stagger.worker.graphimport.phases;

import static io.stagger.worker.graphimport.pieces.IntegerIdPool.INTEGERS;

import io.stagger.worker.graphimport.pieces.PageCodec;
import io.stagger.worker.graphimport.pieces.PieceReader;
import io.stagger.worker.pipeline.InputRange;
import io.stagger.worker.pipeline.Piece;
import java.util.List;
import java.util.function.IntFunction;

/** The inputs that have the edges of each range. */
final class RangePages {
  private final RangePlan plan;
  private final IntFunction<List<InputRange>> inputs;

  /** Empty unless the inputs are parsed segments, which have edges of other ranges too. */
  private final long[] splitters;

  RangePages(RangePlan plan, IntFunction<List<InputRange>> inputs) {
    this.plan = plan;
    this.inputs = inputs;
    splitters =
        plan.hasSegmentMap()
            ? INTEGERS.readIdArray(new PieceReader(plan.splitters()))
            : new long[0];
  }

  List<InputRange> listInputs(int range) {
    return inputs.apply(range);
  }

  /** Returns the pages of {@code range}, given the {@code pieces} of its inputs. */
  List<Piece> selectPages(int range, List<Piece> pieces) {
    if (splitters.length == 0) {
      return pieces;
    }
    long first = range == 0 ? Long.MIN_VALUE : splitters[range - 1];
    if (range < splitters.length && splitters[range] == first) {
      return List.of();
    }
    long last = range < splitters.length ? splitters[range] - 1 : Long.MAX_VALUE;
    return new PageCodec(INTEGERS).clipPages(pieces, plan.getSettings().weighted(), first, last);
  }
}
