package io.stagger.worker.graphimport.clustering;

import io.stagger.worker.graphimport.exchange.Lane;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;

/**
 * Linear deterministic greedy (LDG) streaming: each vertex joins the part with most of its assigned
 * neighbors, discounted by that part's load. Lanes exchange assignments after each batch.
 */
final class StreamingAssignment {
  private static final int BATCH_COUNT = 8;

  private final Lane lane;
  private final Adjacency adjacency;
  private final int[] parts;
  private final int[] loads;

  StreamingAssignment(Lane lane, Adjacency adjacency) {
    this.lane = lane;
    this.adjacency = adjacency;
    parts = new int[adjacency.offsets().length - 1];
    loads = new int[lane.getGroup().getLaneCount()];
    Arrays.fill(parts, loads.length);
  }

  CompletableFuture<int[]> assignVertices(int step, int passCount) {
    if (step == passCount * BATCH_COUNT) {
      return CompletableFuture.completedFuture(parts);
    }
    return adjacency
        .subscription()
        .pullValues(() -> parts)
        .thenCompose(
            keyParts -> lane.compute("stream", () -> assignBatch(step % BATCH_COUNT, keyParts)))
        .thenCompose(_ -> assignVertices(step + 1, passCount));
  }

  private int[] assignBatch(int batch, int[] keyParts) {
    if (batch == 0) {
      Arrays.fill(loads, 0);
    }
    double capacity = 1.05 * parts.length / loads.length + 1;
    int[] counts = new int[loads.length + 1];
    for (int vertex = batch; vertex < parts.length; vertex += BATCH_COUNT) {
      Arrays.fill(counts, 0);
      for (int edge = adjacency.offsets()[vertex]; edge < adjacency.offsets()[vertex + 1]; edge++) {
        counts[keyParts[adjacency.neighbors()[edge]]]++;
      }
      double bestScore = -1;
      for (int part = 0; part < loads.length; part++) {
        double score = (counts[part] + 1e-3) * (capacity - loads[part]);
        if (score > bestScore) {
          bestScore = score;
          parts[vertex] = part;
        }
      }
      loads[parts[vertex]]++;
    }
    return parts;
  }
}
