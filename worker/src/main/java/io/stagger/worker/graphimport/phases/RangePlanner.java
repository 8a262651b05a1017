package io.stagger.worker.graphimport.phases;

import io.stagger.formats.IdSigns;
import io.stagger.worker.graphimport.ImportSettings;
import io.stagger.worker.graphimport.ImportSettings.SplitKind;
import io.stagger.worker.graphimport.pieces.IdPool;
import io.stagger.worker.graphimport.pieces.IdRanges;
import io.stagger.worker.graphimport.pieces.IdTable;
import io.stagger.worker.graphimport.pieces.Permutations;
import io.stagger.worker.graphimport.pieces.PieceWriter;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;

/**
 * Chooses the id ranges from the samples of all splits, so that each needs about the same memory.
 * An edge counts at its source. A <em>long</em> edge, whose ends are probably in different ranges,
 * also counts at its target. A hub gets at most one request from each range, so its further edges
 * count twice at their sources instead.
 */
final class RangePlanner {
  /** The memory of a row in a task, apart from its weight, its text and its request. */
  static final int BYTES_PER_ROW = 40;

  private static final int BYTES_PER_SOURCE = 56;
  private static final int BYTES_PER_WEIGHT = 24;
  private static final int BYTES_PER_TEXT_BYTE = 3;
  private static final int RANGES_PER_THREAD = 4;

  /** About 100,000 edges, which take as long as the messages of a task. */
  private static final long MIN_RANGE_BYTES = 4 << 20;

  /**
   * Smaller tasks are faster, because their arrays stay in the cache and are not copied by the
   * garbage collector. That gain ends at this size, or where a pair of tasks shares only {@link
   * #PAIR_BYTES}, so that the fixed cost of their pieces becomes significant.
   */
  private static final long EFFICIENT_TASK_BYTES = 16 << 20;

  private static final long PAIR_BYTES = 64 << 10;

  /** Multiplies {@link #PAIR_BYTES} for clustering, which has 13 exchanges instead of 2. */
  private static final int CLUSTERED_PAIR_FACTOR = 4;

  /**
   * Every range exchanges ids with every other. Among more workers than this, a task below {@link
   * #EFFICIENT_TASK_BYTES} takes less time than the handshakes of its worker.
   */
  private static final int MAX_SMALL_RANGE_WORKER_COUNT = 32;

  /** A guess for use before parsing. The true value is from 1 for URLs to 13 for zstd. */
  private static final int MEMORY_PER_INPUT_BYTE = 4;

  private static final int SAMPLES_PER_RANGE = 32;

  /**
   * One worker holds several copies of all samples. Fewer samples only make the ranges less even.
   */
  private static final int MEMORY_PER_SAMPLE_BYTE = 16;

  /** Above the sampling error of the largest among thousands of equal ranges. */
  private static final double MAX_UNIFORM_IMBALANCE = 2.5;

  private static final int MIN_SAMPLE_COUNT = 2048;

  /** A short edge spans at most this share of the sampled ids, and about half a range. */
  private static final int SHORT_SPAN_DIVISOR = 64;

  private static final int MAX_SHORT_SPAN = 48;

  /** Random ids give at most 0.03, and crawls in site order 0.7 to 0.9. */
  private static final double MIN_SHORT_EDGE_FRACTION = 0.4;

  /** A smaller graph iterates in less time than the phases of the clustering take. */
  private static final long MIN_CLUSTERED_EDGE_COUNT = 1 << 18;

  private final PipelineOptions options;
  private final ImportSettings settings;
  private final IdPool pool;
  private final List<SplitSummary> splits;

  /** The distinct sampled ids, ascending. */
  private final long[] sortedIds;

  /** For each split, the index in {@link #sortedIds} of each of its sampled ids. */
  private final int[][] ranksBySplit;

  RangePlanner(PipelineOptions options, List<byte[]> summaries) {
    this.options = options;
    settings = options.settings();
    pool = IdPool.create(settings.textIds());
    splits = summaries.stream().map(summary -> SplitSummary.decode(summary, pool)).toList();
    IdTable table = new IdTable(splits.stream().mapToInt(SplitSummary::getSampleCount).sum());
    ranksBySplit = new int[splits.size()][];
    for (int split = 0; split < splits.size(); split++) {
      long[] sampledIds = splits.get(split).sampledIds();
      ranksBySplit[split] = table.addIds(sampledIds, sampledIds.length);
    }
    long[] ids = table.listIds();
    int[] order = pool.computeOrder(ids, ids.length);
    sortedIds = Permutations.gatherLongs(ids, order);
    int[] ranks = Permutations.invertOrder(order);
    Arrays.setAll(ranksBySplit, split -> Permutations.gatherInts(ranks, ranksBySplit[split]));
  }

  static long estimateMemoryBytes(
      ImportSettings settings, long rowCount, long sourceCount, long textBytes) {
    return (BYTES_PER_ROW + (settings.weighted() ? BYTES_PER_WEIGHT : 0)) * rowCount
        + BYTES_PER_SOURCE * sourceCount
        + BYTES_PER_TEXT_BYTE * textBytes;
  }

  /** Returns the best size of a task that exchanges data with all others of {@code totalBytes}. */
  static long computeEfficientBytes(long totalBytes) {
    return Math.max(EFFICIENT_TASK_BYTES, (long) Math.sqrt((double) totalBytes * PAIR_BYTES));
  }

  /** Returns the sampler of the split with the index {@code split}. */
  static RowSampler createSampler(ImportSettings settings, long inputBytes, int split) {
    double inputShare = (double) settings.splits().get(split).byteCount() / inputBytes;
    long rangeBytes = computeEfficientBytes(MEMORY_PER_INPUT_BYTE * inputBytes);
    int totalCount =
        Math.max(MIN_SAMPLE_COUNT, SAMPLES_PER_RANGE * RANGES_PER_THREAD * settings.threadCount());
    return new RowSampler(
        settings.textIds(),
        1 + (int) (inputShare * totalCount),
        Math.min(rangeBytes, settings.taskMemoryBytes()) / SAMPLES_PER_RANGE,
        (long) (inputShare * (double) settings.workerMemoryBytes() / MEMORY_PER_SAMPLE_BYTE),
        split);
  }

  /** Returns a range count from the size of the files, for {@link UniformRouter}. */
  static int guessRangeCount(PipelineOptions options, long inputBytes) {
    long totalBytes =
        MEMORY_PER_INPUT_BYTE * inputBytes * (options.settings().undirected() ? 2 : 1);
    // Ranges that turn out to exceed a task's memory are routed again, so leave a margin.
    return options.roundTaskCount(
        chooseRangeCount(options, totalBytes, CLUSTERED_PAIR_FACTOR),
        Math.ceilDiv(2 * totalBytes, options.settings().taskMemoryBytes()));
  }

  RangePlan planRanges(int uniformRangeCount) {
    long edgeCount = 0;
    IdSigns signs = IdSigns.NONE;
    for (int split = 0; split < splits.size(); split++) {
      edgeCount += splits.get(split).edgeCount();
      signs =
          getKind(split) == SplitKind.ORDER_HINTS ? signs : signs.merge(splits.get(split).signs());
    }
    checkOutDegrees(signs == IdSigns.UNSIGNED);
    double shortFraction = countShortEdges() / Math.max(1, edgeCount);
    boolean reordersVertices =
        switch (options.partitioner()) {
          case AUTO ->
              shortFraction < MIN_SHORT_EDGE_FRACTION && edgeCount >= MIN_CLUSTERED_EDGE_COUNT;
          case RANGE -> false;
          case CLUSTER -> true;
        };
    double[] memoryByRank = estimateMemoryByRank(shortFraction, reordersVertices);
    Optional<long[]> uniformSplitters = confirmUniformRanges(uniformRangeCount, memoryByRank);
    long totalBytes = (long) Arrays.stream(memoryByRank).sum();
    long[] splitters =
        uniformSplitters.orElseGet(() ->
            IdRanges.selectSplitters(
                sortedIds,
                memoryByRank,
                chooseRangeCount(
                    options, totalBytes, reordersVertices ? CLUSTERED_PAIR_FACTOR : 1)));
    PieceWriter writer = new PieceWriter();
    pool.writeIdArray(splitters, writer);
    return new RangePlan(
        options,
        splits.stream().mapToLong(SplitSummary::rowCount).toArray(),
        splits.stream().mapToInt(SplitSummary::segmentCount).toArray(),
        splits.stream().mapToInt(SplitSummary::uniformSegmentCount).toArray(),
        uniformRangeCount,
        uniformSplitters.isPresent(),
        edgeCount,
        signs == IdSigns.UNSIGNED,
        reordersVertices,
        settings.textIds() && estimateMaxVertexBytes() > (double) settings.workerMemoryBytes() / 2,
        splitters.length + 1,
        writer.toByteArray(),
        reordersVertices || settings.textIds()
            ? new byte[0]
            : SegmentMap.encodeMap(splits, settings.splits(), splitters));
  }

  /** Returns the splitters of {@link UniformRouter}, if all splits agree and they are balanced. */
  private Optional<long[]> confirmUniformRanges(int rangeCount, double[] memoryByRank) {
    int[] bitCounts =
        splits.stream()
            .mapToInt(SplitSummary::uniformBitCount)
            .filter(count -> count > 0)
            .distinct()
            .toArray();
    double meanBytes = Arrays.stream(memoryByRank).sum() / rangeCount;
    if (bitCounts.length != 1 || meanBytes > settings.taskMemoryBytes()) {
      return Optional.empty();
    }
    long[] splitters = UniformRouter.computeSplitters(bitCounts[0], rangeCount);
    int[] offsets = new IdRanges(pool, splitters).findOffsets(sortedIds);
    for (int range = 0; range < rangeCount; range++) {
      double rangeBytes = Arrays.stream(memoryByRank, offsets[range], offsets[range + 1]).sum();
      if (rangeBytes > MAX_UNIFORM_IMBALANCE * meanBytes) {
        return Optional.empty();
      }
    }
    return Optional.of(splitters);
  }

  private static int chooseRangeCount(PipelineOptions options, long totalBytes, int pairFactor) {
    ImportSettings settings = options.settings();
    long parallelCount =
        Math.min((long) RANGES_PER_THREAD * settings.threadCount(), totalBytes / MIN_RANGE_BYTES);
    long count =
        Math.max(parallelCount, totalBytes / computeEfficientBytes(pairFactor * totalBytes));
    long maxWorkerCount = Math.max(MAX_SMALL_RANGE_WORKER_COUNT, totalBytes / EFFICIENT_TASK_BYTES);
    return options.roundTaskCount(
        maxWorkerCount < settings.workerCount() ? Math.min(count, maxWorkerCount) : count,
        Math.ceilDiv(totalBytes, settings.taskMemoryBytes()));
  }

  private SplitKind getKind(int split) {
    return settings.splits().get(split).kind();
  }

  /** Returns the number of edges that one sample of {@code split} stands for. */
  private double getEdgesPerSample(int split) {
    SplitSummary summary = splits.get(split);
    return getKind(split) == SplitKind.EDGES
        ? (double) summary.rowCount() / summary.getSampleCount()
        : 0;
  }

  private boolean isShortEdge(int sourceRank, int targetRank) {
    return Math.abs(sourceRank - targetRank)
        <= Math.clamp(sortedIds.length / SHORT_SPAN_DIVISOR, 1, MAX_SHORT_SPAN);
  }

  private double countShortEdges() {
    double count = 0;
    for (int split = 0; split < splits.size(); split++) {
      int[] ranks = ranksBySplit[split];
      for (int index = 0; index < ranks.length; index += 2) {
        count += isShortEdge(ranks[index], ranks[index + 1]) ? getEdgesPerSample(split) : 0;
      }
    }
    return count;
  }

  private double[] estimateMemoryByRank(double shortFraction, boolean includesHints) {
    double[] sourceBytes = new double[sortedIds.length];
    double[] targetBytes = new double[sortedIds.length];
    for (int split = 0; split < splits.size(); split++) {
      SplitSummary summary = splits.get(split);
      if (getKind(split) == SplitKind.ORDER_HINTS && !includesHints) {
        continue;
      }
      // Without locality, a range repeats fewer ids than a page of consecutive rows does.
      long textBytes =
          Math.max(
              summary.pageTextBytes(), (long) ((1 - shortFraction) * summary.rowTextBytes() / 2));
      double sampleBytes =
          (double)
                  estimateMemoryBytes(
                      settings, summary.rowCount(), summary.sourceCount(), textBytes)
              / summary.getSampleCount();
      int[] ranks = ranksBySplit[split];
      for (int index = 0; index < ranks.length; index += 2) {
        sourceBytes[ranks[index]] += sampleBytes;
        if (!isShortEdge(ranks[index], ranks[index + 1])) {
          boolean isRepeated = targetBytes[ranks[index + 1]] > 0;
          (isRepeated ? sourceBytes : targetBytes)[ranks[isRepeated ? index : index + 1]] +=
              sampleBytes;
        }
      }
    }
    Arrays.setAll(sourceBytes, rank -> sourceBytes[rank] + targetBytes[rank]);
    return sourceBytes;
  }

  /** Returns the memory for the out-edges of the largest vertex, if no target is repeated. */
  private double estimateMaxVertexBytes() {
    double[] byteCounts = new double[sortedIds.length];
    for (int split = 0; split < splits.size(); split++) {
      int[] ranks = ranksBySplit[split];
      for (int index = 0; index < ranks.length; index += 2) {
        int textBytes = pool.getTextLength(sortedIds[ranks[index + 1]]);
        byteCounts[ranks[index]] +=
            getEdgesPerSample(split) * (double) estimateMemoryBytes(settings, 1, 1, textBytes);
      }
    }
    return Arrays.stream(byteCounts).max().orElse(0);
  }

  /** Refuses a vertex so far above the limit that its range could not be loaded and counted. */
  private void checkOutDegrees(boolean isUnsigned) {
    double[] degrees = new double[sortedIds.length];
    int[] sampleCounts = new int[sortedIds.length];
    for (int split = 0; split < splits.size(); split++) {
      int[] ranks = ranksBySplit[split];
      for (int index = 0; index < ranks.length && getKind(split) == SplitKind.EDGES; index += 2) {
        degrees[ranks[index]] += getEdgesPerSample(split);
        sampleCounts[ranks[index]]++;
      }
    }
    SizeLimits limits = new SizeLimits(settings);
    for (int rank = 0; rank < degrees.length; rank++) {
      if (degrees[rank] > 2.0 * limits.getMaxOutDegree()
          && sampleCounts[rank] >= SAMPLES_PER_RANGE) {
        throw limits.createDegreeFailure(
            pool.formatId(sortedIds[rank], isUnsigned), (long) degrees[rank], true);
      }
    }
  }
}
