package io.stagger.worker.graphimport.pieces;

import it.unimi.dsi.fastutil.doubles.DoubleArrays;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.LongArrays;
import it.unimi.dsi.fastutil.shorts.ShortArrays;

/**
 * The edges of one page with runs, in reusable columns that stay in the CPU cache. A <em>near</em>
 * edge is the int16 difference of its target to its source, and needs no decoding. All others are
 * <em>far</em>. Each kind keeps its input order.
 */
public final class EdgePage {
  public int runCount;
  public long[] sources = LongArrays.EMPTY_ARRAY;

  /** The first near edge of each run, followed by their count. */
  public int[] nearOffsets = new int[1];

  /** The first far edge of each run, followed by their count. */
  public int[] farOffsets = new int[1];

  public short[] nearDifferences = ShortArrays.EMPTY_ARRAY;
  public double[] nearWeights = DoubleArrays.EMPTY_ARRAY;
  public double[] farWeights = DoubleArrays.EMPTY_ARRAY;

  /** The far targets of the page that is being written or copied. */
  private long[] farTargets = LongArrays.EMPTY_ARRAY;

  private int[] counts = IntArrays.EMPTY_ARRAY;

  public int getNearCount() {
    return nearOffsets[runCount];
  }

  public int getFarCount() {
    return farOffsets[runCount];
  }

  /** Decodes the far targets, which {@code reader} has next after {@link PageCodec#openPage}. */
  public void readFarTargets(PieceReader reader, long[] targets, int offset) {
    int end = offset + getFarCount();
    reader.readLongs(targets, offset, end);
    long firstSource = sources[0];
    for (int edge = offset; edge < end; edge++) {
      targets[edge] = firstSource + PieceReader.decodeZigzag(targets[edge]);
    }
  }

  /** Makes room for the sources of {@code newRunCount} runs. */
  void resizeRuns(int newRunCount) {
    runCount = newRunCount;
    sources = LongArrays.grow(sources, runCount, 0);
    nearOffsets = IntArrays.grow(nearOffsets, runCount + 1, 0);
    farOffsets = IntArrays.grow(farOffsets, runCount + 1, 0);
  }

  /**
   * Encodes the edges of {@link #sources}, which are the runs of {@code runs} from {@code fromRun}.
   * Their targets are in {@code targets}, from {@code firstTarget}.
   */
  void writeEdges(EdgeRuns runs, int fromRun, long[] targets, int firstTarget, PieceWriter writer) {
    int edgeCount = runs.offsets[fromRun + runCount] - runs.offsets[fromRun];
    nearDifferences = ShortArrays.grow(nearDifferences, edgeCount, 0);
    farTargets = LongArrays.grow(farTargets, edgeCount, 0);
    splitTargets(runs.offsets, fromRun, targets, firstTarget);
    writeCounts(nearOffsets, writer);
    writeCounts(farOffsets, writer);
    writer.writeShorts(nearDifferences, getNearCount());
    if (runs.weighted) {
      splitWeights(runs, fromRun, targets, firstTarget);
      writer
          .writeDoubles(nearWeights, 0, getNearCount())
          .writeDoubles(farWeights, 0, getFarCount());
    }
    long[] codes = farTargets;
    long firstSource = sources[0];
    for (int edge = 0, end = getFarCount(); edge < end; edge++) {
      codes[edge] = PieceWriter.encodeZigzag(codes[edge] - firstSource);
    }
    writer.writeLongs(codes, 0, getFarCount());
  }

  /** Decodes all but the far targets. */
  void readEdges(PieceReader reader, boolean weighted) {
    reader.readInts(nearOffsets, 1, runCount + 1);
    reader.readInts(farOffsets, 1, runCount + 1);
    for (int run = 0; run < runCount; run++) {
      nearOffsets[run + 1] += nearOffsets[run];
      farOffsets[run + 1] += farOffsets[run];
    }
    nearDifferences = ShortArrays.grow(nearDifferences, getNearCount(), 0);
    reader.readShorts(nearDifferences, getNearCount());
    if (weighted) {
      reserveWeights();
      reader.readDoubles(nearWeights, 0, getNearCount());
      reader.readDoubles(farWeights, 0, getFarCount());
    }
  }

  /** Decodes the far targets, and stores the runs in {@code runs} from {@code firstRun}. */
  void copyToRuns(PieceReader reader, EdgeRuns runs, int firstRun) {
    long[] targets = runs.targets;
    int firstEdge = runs.offsets[firstRun];
    farTargets = LongArrays.grow(farTargets, getFarCount(), 0);
    readFarTargets(reader, farTargets, 0);
    System.arraycopy(sources, 0, runs.sources, firstRun, runCount);
    for (int run = 0, edge = firstEdge; run < runCount; run++) {
      int nearCount = nearOffsets[run + 1] - nearOffsets[run];
      int farCount = farOffsets[run + 1] - farOffsets[run];
      if (runs.weighted) {
        System.arraycopy(nearWeights, nearOffsets[run], runs.weights, edge, nearCount);
        System.arraycopy(farWeights, farOffsets[run], runs.weights, edge + nearCount, farCount);
      }
      for (int near = nearOffsets[run]; near != nearOffsets[run + 1]; near++) {
        targets[edge++] = sources[run] + nearDifferences[near];
      }
      System.arraycopy(farTargets, farOffsets[run], targets, edge, farCount);
      edge += farCount;
      runs.offsets[firstRun + run + 1] = edge;
    }
  }

  /** Returns 0 for the {@code difference} of a near edge, and otherwise 1. */
  private static int computeFarBit(long difference) {
    return (int) (-((difference - Short.MIN_VALUE) >>> Short.SIZE) >>> 63);
  }

  /** Writes each edge to both columns, since near and far edges alternate unpredictably. */
  private void splitTargets(int[] offsets, int fromRun, long[] targets, int firstTarget) {
    short[] differences = nearDifferences;
    long[] farOutput = farTargets;
    int firstEdge = offsets[fromRun];
    for (int run = 0, edge = 0, far = 0; run < runCount; run++) {
      long source = sources[run];
      for (int end = offsets[fromRun + run + 1] - firstEdge; edge != end; edge++) {
        long target = targets[firstTarget + edge];
        differences[edge - far] = (short) (target - source);
        farOutput[far] = target;
        far += computeFarBit(target - source);
      }
      nearOffsets[run + 1] = edge - far;
      farOffsets[run + 1] = far;
    }
  }

  private void splitWeights(EdgeRuns runs, int fromRun, long[] targets, int firstTarget) {
    reserveWeights();
    int firstEdge = runs.offsets[fromRun];
    for (int run = 0, edge = 0, far = 0; run < runCount; run++) {
      for (; edge != runs.offsets[fromRun + run + 1] - firstEdge; edge++) {
        if (computeFarBit(targets[firstTarget + edge] - sources[run]) == 0) {
          nearWeights[edge - far] = runs.weights[firstEdge + edge];
        } else {
          farWeights[far++] = runs.weights[firstEdge + edge];
        }
      }
    }
  }

  private void reserveWeights() {
    nearWeights = DoubleArrays.grow(nearWeights, getNearCount(), 0);
    farWeights = DoubleArrays.grow(farWeights, getFarCount(), 0);
  }

  private void writeCounts(int[] offsets, PieceWriter writer) {
    counts = IntArrays.grow(counts, runCount, 0);
    for (int run = 0; run < runCount; run++) {
      counts[run] = offsets[run + 1] - offsets[run];
    }
    writer.writeInts(counts, 0, runCount);
  }
}
