package io.stagger.worker.fixedpoint.unit;

import io.stagger.api.result.ResultCodec;
import io.stagger.api.result.ResultPart;
import io.stagger.api.result.ResultValues;
import java.lang.foreign.MemorySegment;
import java.util.List;

/**
 * A checkpoint block: a {@link ResultCodec} block with one array for each partition of its manifest
 * entry. An array has a unit's values by local index, and the dataset has their ids.
 */
public final class ValueCheckpoint {
  public static final String ROLE = "values";

  private ValueCheckpoint() {}

  public static MemorySegment encodeBlock(List<ResultValues> units) {
    return ResultCodec.encode(
        units.stream().map(values -> new ResultPart.ArraySlice(ROLE, 0, 0, values)).toList());
  }

  /**
   * Returns a view of the values of the entry's partition number {@code position}. It also reads
   * result blocks, which are the checkpoints of earlier releases.
   */
  public static ResultValues decodeValues(MemorySegment block, int position) {
    return ResultCodec.decode(block).get(position).values();
  }
}
