package io.stagger.coordinator.raft;

import io.stagger.coordinator.core.term.ReplicatedLog;
import io.stagger.coordinator.raft.proto.LogHistory;
import io.stagger.coordinator.raft.proto.LogSegment;
import java.util.List;
import java.util.function.Function;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Follows a member's state machine, so that reading its history never blocks. Thread-safe. */
final class HistoryTracker implements StateMachineAdapter.Invoker {
  private final StateMachineAdapter.Invoker invoker;
  private volatile List<ReplicatedLog.HistorySegment> appliedSegments = List.of();

  /** The log at the start, which Ratis applies only once it hears from a leader. */
  private volatile @Nullable LogHistory initialHistory;

  HistoryTracker(StateMachineAdapter.Invoker invoker) {
    this.invoker = invoker;
  }

  @Override
  public byte[] invoke(Function<ReplicatedLog.StateMachine, byte[]> call) {
    return invoker.invoke(machine -> {
      byte[] result = call.apply(machine);
      appliedSegments = machine.listHistory(List.of());
      return result;
    });
  }

  /** Both lists start at the first unapplied entry. {@code storedTerm} is that of the last one. */
  void loadHistory(List<byte[]> committedEntries, List<byte[]> storedEntries, long storedTerm) {
    invoke(machine -> {
      List<LogSegment> committed = convertSegments(machine.listHistory(committedEntries));
      initialHistory =
          LogHistory.newBuilder()
              .addAllCommitted(committed)
              .addAllStored(
                  storedEntries.size() == committedEntries.size()
                      ? committed
                      : convertSegments(machine.listHistory(storedEntries)))
              .setStoredTerm(storedTerm)
              .build();
      return new byte[0];
    });
  }

  boolean isLoaded() {
    return initialHistory != null;
  }

  LogHistory getHistory(LongSupplier currentTerm) {
    LogHistory initial = initialHistory;
    List<LogSegment> applied = convertSegments(appliedSegments);
    LogHistory.Builder history =
        initial != null && HistoryConflicts.isPrefix(applied, initial.getCommittedList())
            ? initial.toBuilder()
            : LogHistory.newBuilder().addAllCommitted(applied);
    return history.setTerm(currentTerm.getAsLong()).build();
  }

  private static List<LogSegment> convertSegments(List<ReplicatedLog.HistorySegment> segments) {
    return segments.stream()
        .map(segment ->
            LogSegment.newBuilder()
                .setId(segment.id())
                .setLastVersion(segment.lastVersion())
                .build())
        .toList();
  }
}
