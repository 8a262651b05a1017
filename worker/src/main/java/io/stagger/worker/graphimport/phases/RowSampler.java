package io.stagger.worker.graphimport.phases;

import io.stagger.worker.graphimport.pieces.EdgeRuns;
import io.stagger.worker.graphimport.pieces.IdPool;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.SplittableRandom;

/**
 * A stratified sample of a split of unknown length: one random row from each stride of the memory
 * that its rows will need. A sorted input thus gives almost exact quantiles.
 */
final class RowSampler {
  /** Sampled ids above this mean length reduce the sample's count. */
  private static final int TEXT_BYTES_PER_SAMPLE = 512;

  private final boolean textIds;
  private final int minCount;
  private final long maxStrideBytes;
  private final long maxTextBytes;
  private final SplittableRandom random;
  private IdPool pool;
  private LongArrayList ids = new LongArrayList();
  private long sampledTextBytes;
  private long strideBytes = RangePlanner.BYTES_PER_ROW;

  /** The offsets of the current stride and of its sample, relative to the next page. */
  private long strideOffset;

  private long sampleOffset;

  /**
   * The stride doubles up to {@code maxStrideBytes} while at least {@code minCount} rows remain. It
   * doubles further whenever the sampled ids exceed {@code maxTextBytes}.
   */
  RowSampler(boolean textIds, int minCount, long maxStrideBytes, long maxTextBytes, long seed) {
    this.textIds = textIds;
    this.minCount = minCount;
    this.maxStrideBytes = maxStrideBytes;
    this.maxTextBytes = maxTextBytes;
    random = new SplittableRandom(seed);
    pool = IdPool.create(textIds);
  }

  IdPool getPool() {
    return pool;
  }

  long[] listIds() {
    return ids.toLongArray();
  }

  /** Samples {@code page}, whose rows need {@code memoryBytes}. */
  void samplePage(PageBuffer page, long memoryBytes) {
    while (sampleOffset < memoryBytes) {
      addRow(page, (int) (sampleOffset * page.getRowCount() / memoryBytes));
      strideOffset += strideBytes;
      boolean isFull =
          ids.size() >= 4 * minCount || sampledTextBytes > 2L * minCount * TEXT_BYTES_PER_SAMPLE;
      if (ids.size() % 4 == 0
          && ((isFull && 2 * strideBytes <= maxStrideBytes) || sampledTextBytes > maxTextBytes)) {
        doubleStride();
      }
      sampleOffset = strideOffset + random.nextLong(strideBytes);
    }
    strideOffset -= memoryBytes;
    sampleOffset -= memoryBytes;
  }

  private void addRow(PageBuffer page, int row) {
    EdgeRuns runs = page.runs;
    if (runs.getEdgeCount() == 0) {
      addId(page.pool, runs.sources[row]);
      addId(page.pool, runs.sources[row]);
      return;
    }
    int run = Arrays.binarySearch(runs.offsets, 0, runs.runCount, row);
    addId(page.pool, runs.sources[run >= 0 ? run : -run - 2]);
    addId(page.pool, runs.targets[row]);
  }

  private void addId(IdPool sourcePool, long id) {
    ids.add(pool.copyId(sourcePool, id));
    sampledTextBytes += sourcePool.getTextLength(id);
  }

  private void doubleStride() {
    IdPool previousPool = pool;
    LongArrayList previousIds = ids;
    pool = IdPool.create(textIds);
    ids = new LongArrayList();
    sampledTextBytes = 0;
    for (int pairStart = 0; pairStart < previousIds.size(); pairStart += 4) {
      int index = pairStart + 2 * random.nextInt(2);
      addId(previousPool, previousIds.getLong(index));
      addId(previousPool, previousIds.getLong(index + 1));
    }
    strideBytes *= 2;
  }
}
