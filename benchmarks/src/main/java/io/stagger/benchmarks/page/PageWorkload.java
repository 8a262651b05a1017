package io.stagger.benchmarks.page;

import io.stagger.api.StaggerException;
import io.stagger.generator.PartCompression;
import io.stagger.generator.PartFiles;
import io.stagger.generator.graph.GraphShape;
import io.stagger.generator.graph.LiftedGraph;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** The parameters of the page-level night that do not depend on its size. */
public final class PageWorkload {
  public static final int DIMENSION_COUNT = 768;
  public static final int CLUSTER_COUNT = 50_000;
  public static final int MAX_ROUNDS = 20;
  public static final int POOL_COUNT = 5;

  private static final long MAX_BASE_EDGE_COUNT = 32_000_000;
  private static final int MIN_COPY_COUNT = 4;

  private PageWorkload() {}

  /** Returns the lift with the largest base graph of at most 32 million edges. */
  public static LiftedGraph createGraph(GraphShape shape, long edgeCount, long seed) {
    return new LiftedGraph(shape, edgeCount, chooseCopyCount(edgeCount), seed);
  }

  public static PartFiles createGraphFiles(GraphShape shape, long edgeCount, long seed) {
    return PartCompression.ZSTD.compressParts(
        createGraph(shape, edgeCount, seed).createPartFiles());
  }

  static int chooseCopyCount(long edgeCount) {
    long minCount = Math.max(MIN_COPY_COUNT, Math.ceilDiv(edgeCount, MAX_BASE_EDGE_COUNT));
    return LongStream.rangeClosed(minCount, 2 * minCount)
        .filter(count -> edgeCount % count == 0)
        .mapToInt(Math::toIntExact)
        .findFirst()
        .orElseThrow(() ->
            StaggerException.invalidInput(
                "the edge count must have a divisor from %d to %d, but is %d"
                    .formatted(minCount, 2 * minCount, edgeCount)));
  }

  /** Returns the failure domain of the worker at index {@code slot}. */
  public static String getPoolName(int slot) {
    return "pool-" + slot % POOL_COUNT;
  }

  /**
   * Returns, for each shard, the first {@code copyCount} of {@code liveSlots} from the shard's
   * index on that are in different pools.
   */
  public static List<List<Integer>> listShardHolders(
      int slotCount, BitSet liveSlots, int copyCount) {
    return IntStream.range(0, slotCount)
        .mapToObj(shard -> {
          List<Integer> holders = new ArrayList<>();
          for (int offset = 0; offset < slotCount && holders.size() < copyCount; offset++) {
            int slot = (shard + offset) % slotCount;
            if (liveSlots.get(slot)
                && holders.stream().noneMatch(other -> (slot - other) % POOL_COUNT == 0)) {
              holders.add(slot);
            }
          }
          return List.copyOf(holders);
        })
        .toList();
  }
}
