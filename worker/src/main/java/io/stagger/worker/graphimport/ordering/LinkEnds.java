package io.stagger.worker.graphimport.ordering;

import io.stagger.worker.graphimport.pieces.Permutations;
import io.stagger.worker.graphimport.pieces.PieceReader;
import io.stagger.worker.graphimport.pieces.PieceWriter;
import io.stagger.worker.pipeline.Piece;
import io.stagger.worker.pipeline.TaskContext;
import java.util.Arrays;
import java.util.List;

/**
 * One range's ends of its out-links or of its in-links.
 *
 * @param rangeOffsets the first link to or from each range, followed by the link count
 * @param nodeOffsets the start of each node in {@code links}, followed by their count
 * @param links the links of each node. Several sources may share an out-link.
 */
record LinkEnds(int[] rangeOffsets, int[] nodeOffsets, int[] links) {
  static LinkEnds readEnds(PieceReader reader) {
    return new LinkEnds(
        Permutations.accumulateCounts(reader.readIntArray()),
        Permutations.accumulateCounts(reader.readIntArray()),
        reader.readIntArray());
  }

  void storeEnds(TaskContext context, Output output) {
    new PieceWriter()
        .writeIntArray(computeDifferences(rangeOffsets))
        .writeIntArray(computeDifferences(nodeOffsets))
        .writeIntArray(links)
        .flushPiece(context, output.number, 0);
  }

  int getLinkCount() {
    return rangeOffsets[rangeOffsets.length - 1];
  }

  /** Returns for each link the label of one of its nodes. */
  long[] listLinkLabels(long[] labels) {
    long[] linkLabels = new long[getLinkCount()];
    for (int node = 0; node + 1 < nodeOffsets.length; node++) {
      for (int end = nodeOffsets[node]; end != nodeOffsets[node + 1]; end++) {
        linkLabels[links[end]] = labels[node];
      }
    }
    return linkLabels;
  }

  /** Sends the {@code labels} of the nodes to the other ends of their links. */
  void sendLabels(long[] labels, TaskContext context, Output output) {
    long[] linkLabels = listLinkLabels(labels);
    PieceWriter writer = new PieceWriter();
    for (int range = 0; range + 1 < rangeOffsets.length; range++) {
      if (rangeOffsets[range] < rangeOffsets[range + 1]) {
        writer
            .writeLongs(linkLabels, rangeOffsets[range], rangeOffsets[range + 1])
            .flushPiece(context, output.number, range);
      }
    }
  }

  /** Decodes the {@code pieces} that the other ends wrote with {@link #sendLabels}. */
  NodeLists receiveVotes(List<Piece> pieces) {
    long[] linkLabels = new long[getLinkCount()];
    for (Piece piece : pieces) {
      new PieceReader(piece)
          .readLongs(linkLabels, rangeOffsets[piece.task()], rangeOffsets[piece.task() + 1]);
    }
    return groupVotes(linkLabels);
  }

  NodeLists groupVotes(long[] linkLabels) {
    return new NodeLists(nodeOffsets, Permutations.gatherLongs(linkLabels, links));
  }

  private static int[] computeDifferences(int[] offsets) {
    int[] differences = new int[offsets.length];
    Arrays.setAll(differences, index -> offsets[index] - offsets[Math.max(0, index - 1)]);
    return differences;
  }
}
