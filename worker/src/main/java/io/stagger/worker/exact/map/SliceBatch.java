package io.stagger.worker.exact.map;

import io.stagger.api.exact.RowTable;
import io.stagger.worker.runtime.RetainedPart;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/** The sums of some slices in one round, or their change, and their results in the last round. */
public final class SliceBatch {
  private final boolean isBackup;
  private final RowTable sums;
  private final BitSet slices = new BitSet();
  private final List<RetainedPart> resultParts = new ArrayList<>();
  private boolean hasCache;
  private boolean isStreamed;

  /** The slices whose tasks have yet to finish adding to the sums. */
  final BitSet runningSlices = new BitSet();

  SliceBatch(boolean isBackup, RowTable sums) {
    this.isBackup = isBackup;
    this.sums = sums;
  }

  /** Returns whether another worker's sums may cover its slices too. */
  public boolean isBackup() {
    return isBackup;
  }

  /** Returns whether it was closed during the maps, so that another batch follows. */
  public boolean isStreamed() {
    return isStreamed;
  }

  /** Returns whether the mapper of any of its slices has a cache. */
  public boolean hasCache() {
    return hasCache;
  }

  public RowTable getSums() {
    return sums;
  }

  public BitSet getSlices() {
    return slices;
  }

  public List<RetainedPart> listResultParts() {
    return resultParts;
  }

  void markStreamed() {
    isStreamed = true;
  }

  /** Records {@code slice}, whose task has added to the sums. */
  void addSlice(int slice, Slice.Output output) {
    slices.set(slice);
    hasCache |= output.hasCache();
    resultParts.addAll(output.resultParts());
  }
}
