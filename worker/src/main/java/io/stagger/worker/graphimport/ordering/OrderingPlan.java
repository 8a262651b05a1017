package io.stagger.worker.graphimport.ordering;

import io.stagger.worker.graphimport.pieces.IdPool;
import io.stagger.worker.graphimport.pieces.IdRanges;
import io.stagger.worker.graphimport.pieces.PieceReader;
import io.stagger.worker.pipeline.InputRange;
import io.stagger.worker.pipeline.Phase;
import io.stagger.worker.pipeline.Piece;
import io.stagger.worker.pipeline.Step;
import io.stagger.worker.pipeline.TaskContext;
import java.util.List;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.IntFunction;

/**
 * The inputs of the ordering, and the steps that can follow it.
 *
 * @param splitters the id array of the ranges' splitters
 * @param pages the pages of a range's edges and listed vertices, in equally many inputs for each
 * @param pageAdmission must get the pages of a range before they are decoded, and returns the pool
 *     for their ids
 * @param hintCount the rows of the warm start, or 0
 * @param hintPages the pages of a range's ids in the warm start, with their positions as keys
 * @param keyOrderStep takes the pages of each key range, which have one keyed run for each vertex
 * @param idOrderStep continues in id order, if that is allowed when no clusters are found
 */
public record OrderingPlan(
    boolean textIds,
    boolean weighted,
    int rangeCount,
    byte[] splitters,
    long edgeCount,
    IntFunction<List<InputRange>> pages,
    BiFunction<List<Piece>, TaskContext, IdPool> pageAdmission,
    long hintCount,
    IntFunction<InputRange> hintPages,
    Function<IntFunction<InputRange>, Step> keyOrderStep,
    Optional<Step> idOrderStep) {

  public Phase createFirstPhase() {
    return hintCount > 0
        ? new HintOrdering(this).createFirstPhase()
        : new ClusterOrdering(this).createFirstPhase();
  }

  IdPool createPool() {
    return IdPool.create(textIds);
  }

  IdRanges readRanges(IdPool pool) {
    return new IdRanges(pool, pool.readIdArray(new PieceReader(splitters)));
  }
}
