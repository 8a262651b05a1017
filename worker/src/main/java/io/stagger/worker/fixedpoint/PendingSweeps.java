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

  /** Returns the values of {@code partition}, followed by its inputs if its sweep is pending. */
  double[] exportState(ActivePartition partition) {
    double[] values = partition.getValues();
    if (!pending.remove(partition)) {
      return values;
    }
    double[] state = Arrays.copyOf(values, 2 * values.length);
    System.arraycopy(partition.combineInputs(), 0, state, values.length, values.length);
    return state;
  }

  /** The inverse of {@link #exportState}. */
  void restoreState(ActivePartition partition, double[] state) {
    int vertexCount = partition.getValues().length;
    partition.restoreValues(state);
    if (state.length > vertexCount && settings != null) {
      partition.setCombinedInputs(Arrays.copyOfRange(state, vertexCount, state.length));
      pending.add(partition);
    }
  }
}
