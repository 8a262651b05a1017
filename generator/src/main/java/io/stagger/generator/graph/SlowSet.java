package io.stagger.generator.graph;

import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/**
 * Pages that link only, or almost only, to each other. The error of their ranks decays at about the
 * damping factor, so these sets decide how many rounds PageRank needs. Their shapes vary, so that
 * no single extrapolation removes them all. journal/graph-generator.md has the calibration.
 *
 * @param targets for each page, the pages of the set that it links to, or {@link #LEAK}
 * @param blockShifts for each page, its distance from the set's first page, counted in blocks of
 *     the same template
 */
record SlowSet(int[][] targets, int[] blockShifts) {
  /** Stands for an ordinary link, which leaves the set. */
  static final int LEAK = -1;

  private static final int MAX_PAGE_COUNT = 50;
  private static final int MAX_CLIQUE_PAGE_COUNT = 20;
  private static final double LEAK_PROBABILITY = 0.4;
  private static final double CROSS_HOST_PROBABILITY = 0.5;

  private enum Topology {
    CYCLE,
    CLIQUE,
    STAR,
    /** Each page links to the previous and the next one. */
    CHAIN,
    /** A cycle with random shortcuts. */
    MESH
  }

  static SlowSet drawSet(SplittableRandom random) {
    Topology topology = Topology.values()[random.nextInt(Topology.values().length)];
    int pageCount =
        drawLogUniform(
            topology == Topology.CLIQUE ? MAX_CLIQUE_PAGE_COUNT : MAX_PAGE_COUNT, random);
    int[][] targets = new int[pageCount][];
    Arrays.setAll(targets, page -> drawTargets(topology, page, pageCount, random));
    if (random.nextDouble() < LEAK_PROBABILITY) {
      int page = random.nextInt(pageCount);
      targets[page] = IntStream.concat(Arrays.stream(targets[page]), IntStream.of(LEAK)).toArray();
    }
    int hostCount =
        random.nextDouble() < CROSS_HOST_PROBABILITY ? drawLogUniform(pageCount, random) : 1;
    int[] hostShifts = random.ints(hostCount, 0, 1 << 20).toArray();
    int[] blockShifts = new int[pageCount];
    Arrays.setAll(blockShifts, page -> hostShifts[page * hostCount / pageCount] - hostShifts[0]);
    return new SlowSet(targets, blockShifts);
  }

  int getPageCount() {
    return targets.length;
  }

  int countEdges() {
    return Arrays.stream(targets).mapToInt(pageTargets -> pageTargets.length).sum();
  }

  /** Returns a value in [2, max]. */
  private static int drawLogUniform(int max, SplittableRandom random) {
    return (int) (2 * StrictMath.pow((max + 1) / 2.0, random.nextDouble()));
  }

  private static int[] drawTargets(
      Topology topology, int page, int pageCount, SplittableRandom random) {
    int nextPage = (page + 1) % pageCount;
    return IntStream.range(0, pageCount)
        .filter(target -> target != page)
        .filter(target ->
            switch (topology) {
              case CYCLE -> target == nextPage;
              case CLIQUE -> true;
              case STAR -> page == 0 || target == 0;
              case CHAIN -> Math.abs(target - page) == 1;
              case MESH -> target == nextPage || random.nextInt(pageCount) < 2;
            })
        .toArray();
  }
}
