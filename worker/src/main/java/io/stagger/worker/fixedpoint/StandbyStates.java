package io.stagger.worker.fixedpoint;

import static java.util.Objects.requireNonNullElseGet;

import io.stagger.worker.fixedpoint.exchange.Phase;
import io.stagger.worker.fixedpoint.exchange.RawValues;
import io.stagger.worker.fixedpoint.kernel.ActivePartition;
import io.stagger.worker.fixedpoint.proto.Envelope;
import it.unimi.dsi.fastutil.doubles.DoubleArrays;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The latest known states of partitions that are not running on this member, and the messages that
 * carry states between members.
 */
final class StandbyStates {
  private final JobRuntime runtime;
  private final Map<Integer, PartitionState> states = new HashMap<>();

  /** By sender, the history that belongs to its next handover. */
  private final Map<Integer, ByteBuffer> histories = new HashMap<>();

  private final List<Runnable> deferredActions = new ArrayList<>();
  private int runningExportCount;

  StandbyStates(JobRuntime runtime) {
    this.runtime = runtime;
  }

  @Nullable PartitionState getState(int index) {
    return states.get(index);
  }

  void removeStates(Collection<Integer> indexes) {
    states.keySet().removeAll(indexes);
  }

  /** Every other state is newer than the attempt's checkpoint. */
  void addCheckpointValues(int index, double[] values) {
    states.putIfAbsent(index, new PartitionState(values));
  }

  /** Stores the states of the {@code released} partitions, once no batch modifies them. */
  void exportStates(List<ActivePartition> released) {
    runningExportCount++;
    Map<Integer, PartitionState> exported = new ConcurrentHashMap<>();
    Phase phase =
        Phase.ofWithoutWork(
            released,
            partition ->
                exported.put(partition.getIndex(), runtime.sweeps().exportState(partition)));
    runtime
        .batches()
        .submitUncancellable(
            "handover",
            List.of(phase),
            () -> {
              states.putAll(exported);
              if (--runningExportCount == 0) {
                deferredActions.forEach(Runnable::run);
                deferredActions.clear();
              }
            });
  }

  void runAfterExports(Runnable action) {
    if (runningExportCount > 0) {
      deferredActions.add(action);
    } else {
      action.run();
    }
  }

  /** Sends the stored state of partition {@code index}, or no values if there is none. */
  void sendStoredState(int receiver, int index) {
    sendHandover(receiver, index, states.getOrDefault(index, new PartitionState(new double[0])));
    // Only the first new owner completes a pending sweep.
    int[] firstVertices = runtime.graph().firstVertices();
    int vertexCount = firstVertices[index + 1] - firstVertices[index];
    states.computeIfPresent(
        index,
        (_, state) ->
            new PartitionState(DoubleArrays.trim(state.values(), vertexCount), state.history()));
  }

  void sendHandover(int receiver, int index, PartitionState state) {
    Messenger messenger = runtime.messenger();
    if (state.history().hasRemaining()) {
      messenger.send(receiver, Envelope.newBuilder().setHandoverHistory(true), state.history());
    }
    messenger.send(
        receiver, Envelope.newBuilder().setHandover(index), RawValues.encode(state.values()));
  }

  void onHistory(int sender, ByteBuffer history) {
    histories.put(sender, history);
  }

  /** Handles a handover or a standby copy. */
  void onValues(int sender, int index, ByteBuffer payload) {
    ByteBuffer history =
        requireNonNullElseGet(histories.remove(sender), () -> ByteBuffer.allocate(0));
    if (payload.hasRemaining()) {
      states.put(index, new PartitionState(RawValues.decode(payload), history));
    }
  }

  void sendCopies(ActivePartition partition, int[] receivers) {
    Envelope.Builder envelope = Envelope.newBuilder().setStandbyCopy(partition.getIndex());
    runtime
        .context()
        .compute(
            "standby copy",
            () -> RawValues.encode(partition.getValues()),
            payload -> {
              for (int receiver : receivers) {
                runtime.messenger().send(receiver, envelope, payload);
              }
            });
  }
}
