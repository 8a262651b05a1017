package io.stagger.worker.graphimport.ordering;

import static io.stagger.worker.graphimport.pieces.IntegerIdPool.INTEGERS;

import io.stagger.worker.graphimport.pieces.IdPool;
import io.stagger.worker.graphimport.pieces.IdRanges;
import java.util.Arrays;

/**
 * The labels of label propagation: hashes of vertex ids. Two clusters with equal labels only
 * interleave. The low bits are the <em>priority</em>, which breaks ties. The high bits thus stay
 * uniform among the surviving labels, and give the range of a cluster.
 */
record Labels(int bitCount) {
  static final int MAX_BIT_COUNT = 39;
  private static final int MIN_BIT_COUNT = 32;
  private static final int PRIORITY_BITS = 20;
  private static final int SLOT_BITS = 13;

  static Labels create(long edgeCount) {
    int edgeBits = Long.SIZE - Long.numberOfLeadingZeros(edgeCount);
    return new Labels(Math.clamp(edgeBits, MIN_BIT_COUNT, MAX_BIT_COUNT));
  }

  static int getPriority(long label) {
    return (int) label & ((1 << PRIORITY_BITS) - 1);
  }

  long computeLabel(IdPool pool, long id) {
    return pool.hashId(id) >>> (Long.SIZE - bitCount);
  }

  IdRanges createRanges(int rangeCount) {
    long[] splitters = new long[rangeCount - 1];
    Arrays.setAll(splitters, index -> (1L << bitCount) / rangeCount * (index + 1));
    return new IdRanges(INTEGERS, splitters);
  }

  /**
   * Returns the most frequent label of each node among its own and those of its two lists. Labels
   * that share a hash slot share their votes, which is rare and only costs clustering quality.
   */
  static long[] electLabels(long[] labels, NodeLists outVotes, NodeLists inVotes) {
    VoteCounter counter = new VoteCounter();
    long[] winners = new long[labels.length];
    for (int node = 0; node < labels.length; node++) {
      counter.startNode(labels[node]);
      counter.addVotes(outVotes.values(), outVotes.getStart(node), outVotes.getEnd(node));
      counter.addVotes(inVotes.values(), inVotes.getStart(node), inVotes.getEnd(node));
      winners[node] = counter.winner;
    }
    return winners;
  }

  /** Counts the votes of one node after another, without branches or clearing. */
  private static final class VoteCounter {
    /** The votes of a label plus {@link #base}. A smaller value is left from an earlier node. */
    private final int[] slots = new int[1 << SLOT_BITS];

    private int base;
    private int totalCount;
    private long winner;
    private long winnerScore;

    void startNode(long ownLabel) {
      base = ++totalCount;
      slots[getSlot(ownLabel)] = base + 1;
      winner = ownLabel;
      winnerScore = 1L << PRIORITY_BITS | getPriority(ownLabel);
    }

    void addVotes(long[] votes, int from, int to) {
      long bestLabel = winner;
      long bestScore = winnerScore;
      for (int index = from; index != to; index++) {
        long label = votes[index];
        int slot = getSlot(label);
        int count = Math.max(slots[slot] - base, 0) + 1;
        slots[slot] = base + count;
        long lead = ((long) count << PRIORITY_BITS | getPriority(label)) - bestScore;
        long leadMask = -lead >> 63;
        bestScore += lead & leadMask;
        bestLabel ^= (bestLabel ^ label) & leadMask;
      }
      winner = bestLabel;
      winnerScore = bestScore;
      totalCount += to - from;
    }

    private static int getSlot(long label) {
      return (int) ((label * 0x9E3779B97F4A7C15L) >>> (Long.SIZE - SLOT_BITS));
    }
  }
}
