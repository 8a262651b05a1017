package io.stagger.worker.graphimport.phases;

import io.stagger.worker.graphimport.pieces.PieceReader;
import io.stagger.worker.graphimport.pieces.PieceWriter;
import io.stagger.worker.pipeline.InputRange;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * The slices of {@link ResolvePhase} that form each unit. The first three arrays have an entry for
 * the start of each unit, and one for the end of the last.
 *
 * @param firstSlices the index of the slice within its range
 * @param rowWorkByUnit the part of {@code workByUnit} that is for sent and received rows
 */
record UnitCut(
    long[] firstVertices,
    int[] firstRanges,
    int[] firstSlices,
    long[] workByUnit,
    long[] rowWorkByUnit) {
  /**
   * Gives each slice to the one of {@code shareCount} equal shares of the work that has its middle.
   * A share without a slice, beside a vertex with very many edges, becomes no unit.
   */
  static UnitCut cutSlices(List<byte[]> summaries, int shareCount) {
    List<PieceReader> readers = summaries.stream().map(PieceReader::new).toList();
    List<int[]> vertexCounts = readers.stream().map(PieceReader::readIntArray).toList();
    List<long[]> work = readers.stream().map(PieceReader::readLongArray).toList();
    List<long[]> rowWork = readers.stream().map(PieceReader::readLongArray).toList();
    double shareWork = (double) work.stream().flatMapToLong(Arrays::stream).sum() / shareCount;
    LongArrayList firstVertices = new LongArrayList();
    IntArrayList firstRanges = new IntArrayList();
    IntArrayList firstSlices = new IntArrayList();
    LongArrayList workByUnit = new LongArrayList();
    LongArrayList rowWorkByUnit = new LongArrayList();
    long vertex = 0;
    long precedingWork = 0;
    int currentShare = -1;
    for (int range = 0; range < work.size(); range++) {
      for (int slice = 0; slice < work.get(range).length; slice++) {
        double position = (precedingWork + work.get(range)[slice] / 2.0) / shareWork;
        if ((int) position != currentShare) {
          currentShare = (int) position;
          firstVertices.add(vertex);
          firstRanges.add(range);
          firstSlices.add(slice);
          workByUnit.add(0);
          rowWorkByUnit.add(0);
        }
        workByUnit.add(workByUnit.popLong() + work.get(range)[slice]);
        rowWorkByUnit.add(rowWorkByUnit.popLong() + rowWork.get(range)[slice]);
        vertex += vertexCounts.get(range)[slice];
        precedingWork += work.get(range)[slice];
      }
    }
    firstVertices.add(vertex);
    firstRanges.add(work.size());
    firstSlices.add(0);
    return new UnitCut(
        firstVertices.toLongArray(),
        firstRanges.toIntArray(),
        firstSlices.toIntArray(),
        workByUnit.toLongArray(),
        rowWorkByUnit.toLongArray());
  }

  static UnitCut decode(byte[] bytes) {
    PieceReader reader = new PieceReader(bytes);
    return new UnitCut(
        reader.readLongArray(),
        reader.readIntArray(),
        reader.readIntArray(),
        reader.readLongArray(),
        reader.readLongArray());
  }

  byte[] encode() {
    return new PieceWriter()
        .writeLongArray(firstVertices)
        .writeIntArray(firstRanges)
        .writeIntArray(firstSlices)
        .writeLongArray(workByUnit)
        .writeLongArray(rowWorkByUnit)
        .toByteArray();
  }

  int getUnitCount() {
    return workByUnit.length;
  }

  /** Returns the end of the ranges that have slices of {@code unit}. */
  int getEndRange(int unit) {
    return firstRanges[unit + 1] + (firstSlices[unit + 1] > 0 ? 1 : 0);
  }

  /** Returns the slices of {@code unit}, in order. */
  List<InputRange> listSlices(int unit) {
    int first = firstRanges[unit];
    int last = firstRanges[unit + 1];
    if (first == last) {
      return List.of(selectSlices(first, first + 1, firstSlices[unit], firstSlices[unit + 1]));
    }
    List<InputRange> inputs = new ArrayList<>();
    inputs.add(selectSlices(first, first + 1, firstSlices[unit], Integer.MAX_VALUE));
    if (first + 1 < last) {
      inputs.add(selectSlices(first + 1, last, 0, Integer.MAX_VALUE));
    }
    if (firstSlices[unit + 1] > 0) {
      inputs.add(selectSlices(last, last + 1, 0, firstSlices[unit + 1]));
    }
    return List.copyOf(inputs);
  }

  private static InputRange selectSlices(int firstRange, int endRange, int first, int end) {
    return new InputRange(ResolvePhase.NAME, ResolvePhase.SLICES, firstRange, endRange, first, end);
  }
}
