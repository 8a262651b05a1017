package io.stagger.worker.exact.reduce;

import io.stagger.api.exact.RowTable;
import io.stagger.worker.exact.proto.Annotations;
import io.stagger.worker.exact.proto.Partial;
import io.stagger.worker.exact.state.RowCodec;
import java.nio.ByteBuffer;
import java.util.BitSet;
import java.util.List;

/**
 * The encoded change of the sums of a set of slices in one round. Immutable.
 *
 * @param isBackup whether another partial may cover the same slice
 * @param shards one encoding for each shard of the next level, or the one shard that was received
 */
public record PartialSums(
    BitSet slices, boolean isBackup, Annotations annotations, List<ByteBuffer> shards) {
  static PartialSums fromMessage(Partial header, ByteBuffer payload) {
    BitSet slices = new BitSet();
    int runEnd = 0;
    for (int index = 0; index < header.getSliceRunsCount(); index += 2) {
      int runStart = runEnd + header.getSliceRuns(index);
      runEnd = runStart + header.getSliceRuns(index + 1);
      slices.set(runStart, runEnd);
    }
    return new PartialSums(slices, header.getBackup(), header.getAnnotations(), List.of(payload));
  }

  /** Returns the header that all shards have in common. */
  Partial createHeader(int round) {
    Partial.Builder header = Partial.newBuilder().setRound(round).setBackup(isBackup);
    int runEnd = 0;
    for (int runStart = slices.nextSetBit(0); runStart >= 0; runStart = slices.nextSetBit(runEnd)) {
      header.addSliceRuns(runStart - runEnd);
      runEnd = slices.nextClearBit(runStart);
      header.addSliceRuns(runEnd - runStart);
    }
    return header.build();
  }

  /**
   * Adds {@code partials} and splits the sum for {@code fanout}. Too slow for the event loop.
   *
   * @throws IllegalStateException if two of them cover the same slice
   */
  static PartialSums addAll(List<PartialSums> partials, Fanout fanout) {
    BitSet slices = new BitSet();
    Annotations.Builder annotations = Annotations.newBuilder();
    for (PartialSums partial : partials) {
      if (slices.intersects(partial.slices)) {
        slices.and(partial.slices);
        throw new IllegalStateException("two partial sums cover the slices " + slices);
      }
      slices.or(partial.slices);
      annotations.mergeFrom(partial.annotations);
    }
    List<Integer> avoided = annotations.getAvoidedWorkersList().stream().distinct().toList();
    List<ByteBuffer> encodings = partials.stream().flatMap(sums -> sums.shards.stream()).toList();
    RowTable sum = new RowTable();
    RowCodec.addEncodings(encodings, sum);
    return new PartialSums(
        slices,
        partials.stream().anyMatch(PartialSums::isBackup),
        annotations.clearAvoidedWorkers().addAllAvoidedWorkers(avoided).build(),
        fanout.drainShards(sum));
  }
}
