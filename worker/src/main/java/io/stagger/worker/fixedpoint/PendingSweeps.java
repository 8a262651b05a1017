package io.stagger.worker.fixedpoint;

import static java.util.Objects.requireNonNull;

import io.stagger.worker.fixedpoint.kernel.ActivePartition;
import io.stagger.worker.fixedpoint.kernel.RoundSettings;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The partitions that the current round has not yet swept. If a view change interrupts the round,
 * their owners in the next view sweep them before they publish. A partition that missed a round
 * would cost the whole job several rounds; see journal/fixed-point-handover.md.
 *
 * <p>These sweeps read the inputs of the earlier view, which last until the next round decodes.
 * Methods run in a batch or in its callback.
 */
final class PendingSweeps {
  private final Set<ActivePartition> pending = ConcurrentHashMap.newKeySet();
  private @Nullable RoundSettings settings;

  /** Follows the decoding of a round's inputs. */
  void startRound(List<ActivePartition> partitions, RoundSettings roundSettings) {
    settings = roundSettings;
    pending.clear();
    pending.addAll(partitions);
  }

  /** May be called while a batch runs. */
  boolean isEmpty() {
    return pending.isEmpty();
  }

  /** Runs the round of {@code partition} if it is pending, and returns the work. */
  long runRound(ActivePartition partition) {
    return pending.remove(partition) ? partition.runRound(requireNonNull(settings)) : 0;
  }

  /** Returns the state of {@code partition}, which this member no longer sweeps. */
  PartitionState exportState(ActivePartition partition) {
    int vertexCount = partition.getValues().length;
    boolean wasPending = pending.remove(partition);
    double[] values = Arrays.copyOf(partition.getValues(), (wasPending ? 2 : 1) * vertexCount);
    if (wasPending) {
      System.arraycopy(partition.combineInputs(), 0, values, vertexCount, vertexCount);
    }
    // A released partition must not keep the vectors of an earlier view in memory.
    partition.setInputs(List.of());
    return new PartitionState(values, partition.encodeHistory());
  }

  /** The inverse of {@link #exportState}. Returns the work. */
  long restoreState(ActivePartition partition, PartitionState state) {
    int vertexCount = partition.getValues().length;
    double[] values = state.values();
    if (values.length > vertexCount && settings != null) {
      partition.setCombinedInputs(Arrays.copyOfRange(values, vertexCount, values.length));
      pending.add(partition);
    }
    return partition.restoreState(values, state.history());
  }
}
