package io.stagger.worker.exact.map;

import io.stagger.api.exact.RowTable;
import io.stagger.api.result.ResultPart;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/**
 * The combined output of some of this member's slices in one round.
 *
 * @param isBackup whether the batch is one slice that this member does not own
 */
public record SliceBatch(
    BitSet slices, boolean isBackup, RowTable sums, List<ResultPart> resultParts) {
  SliceBatch(boolean isBackup) {
    this(new BitSet(), isBackup, new RowTable(), new ArrayList<>());
  }
}
