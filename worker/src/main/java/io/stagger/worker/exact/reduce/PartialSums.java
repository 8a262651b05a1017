package io.stagger.worker.exact.reduce;

import io.stagger.api.exact.ParallelLoop;
import io.stagger.api.exact.RowTable;
import io.stagger.worker.exact.proto.Annotations;
import io.stagger.worker.exact.proto.Partial;
import io.stagger.worker.exact.proto.RoleHints;
import io.stagger.worker.exact.state.RowCodec;
import java.nio.ByteBuffer;
import java.util.BitSet;
import java.util.List;
import java.util.TreeSet;

/**
 * The encoded sums, or their change, of a set of slices in one round. Immutable.
 *
 * @param isBackup whether another partial may cover the same slice
 * @param isStreamed whether the sender is still mapping, and will send another partial
 * @param shards one encoding for each shard of the next level, or the one shard that was received
 */
public record PartialSums(
    BitSet slices,
    boolean isBackup,
    boolean isStreamed,
    Annotations annotations,
    List<ByteBuffer> shards) {
  static PartialSums fromMessage(Partial header, ByteBuffer payload) {
    BitSet slices = new BitSet();
    int runEnd = 0;
    for (int index = 0; index < header.getSliceRunsCount(); index += 2) {
      int runStart = runEnd + header.getSliceRuns(index);
      runEnd = runStart + header.getSliceRuns(index + 1);
      slices.set(runStart, runEnd);
    }
    return new PartialSums(
        slices,
        header.getBackup(),
        header.getStreamed(),
        header.getAnnotations(),
        List.of(payload));
  }

  /** Returns the header that all shards have in common. */
  Partial createHeader(ReduceId id) {
    Partial.Builder header =
        Partial.newBuilder()
            .setRound(id.round())
            .setAbsolute(id.isAbsolute())
            .setBackup(isBackup)
            .setStreamed(isStreamed);
    int runEnd = 0;
    for (int runStart = slices.nextSetBit(0); runStart >= 0; runStart = slices.nextSetBit(runEnd)) {
      header.addSliceRuns(runStart - runEnd);
      runEnd = slices.nextClearBit(runStart);
      header.addSliceRuns(runEnd - runStart);
    }
    return header.build();
  }

  /**
   * Returns the union of {@code partials}, whose {@code shards} are their encodings, not yet added.
   *
   * @throws IllegalStateException if two of them cover the same slice
   */
  static PartialSums mergeAll(List<PartialSums> partials) {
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
    annotations.setRoleHints(normalizeHints(annotations.getRoleHints()));
    return new PartialSums(
        slices,
        partials.stream().anyMatch(PartialSums::isBackup),
        false,
        annotations.build(),
        partials.stream().flatMap(sums -> sums.shards.stream()).toList());
  }

  /** Sorts the lists of {@code hints} and removes their duplicates. */
  static RoleHints normalizeHints(RoleHints hints) {
    return RoleHints.newBuilder()
        .addAllAvoidedWorkers(new TreeSet<>(hints.getAvoidedWorkersList()))
        .addAllJoinedWriters(new TreeSet<>(hints.getJoinedWritersList()))
        .build();
  }

  /** Adds the encodings and splits the sum for {@code fanout}. Too slow for the event loop. */
  PartialSums addShards(Fanout fanout) {
    RowTable sum = new RowTable();
    RowCodec.addEncodings(shards, sum);
    return new PartialSums(
        slices,
        isBackup,
        isStreamed,
        annotations,
        fanout.drainShards(sum, annotations.getHasSingleShard(), ParallelLoop.SEQUENTIAL, _ -> {}));
  }
}
