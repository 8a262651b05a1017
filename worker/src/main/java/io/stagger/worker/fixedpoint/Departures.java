package io.stagger.worker.fixedpoint;

import io.stagger.worker.fixedpoint.proto.Departure;
import io.stagger.worker.fixedpoint.proto.Epoch;
import io.stagger.worker.fixedpoint.proto.Message;
import io.stagger.worker.stage.Placement;
import java.nio.ByteBuffer;
import java.util.BitSet;
import java.util.Comparator;
import java.util.OptionalInt;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;

/**
 * Takes a leaving worker without units out of an eager epoch, so that its loss needs no recovery.
 *
 * <ol>
 *   <li>It sends every worker a <em>request</em>, after which no route includes it.
 *   <li>Each answers with a <em>confirmation</em>, once the epoch's counted exchange and reports no
 *       longer need the leaving worker. Links keep their order, so no change follows it.
 *   <li>It sends the changes that it has, with their rounding remainders.
 *   <li>Its <em>completion</em> passes on its balance and, if it is the root, that role.
 * </ol>
 *
 * <p>A new epoch discards a departure, and usually excludes its worker. A change that is lost
 * nevertheless makes the next certificate miss the tolerance, and those totals replace it.
 */
final class Departures {
  private final Grid grid;
  private final Links links;
  private final StatusBoard board;
  private final Exchange exchange;
  private final EpochPlanner planner;
  private final EpochRoot root;

  /** Whether this worker has done its part of the counted exchange and of the reports. */
  private final BooleanSupplier isSettled;

  private final Runnable onEvent;

  /** The slots whose requests this worker has yet to confirm. */
  private final BitSet unansweredSlots = new BitSet();

  /** The progress of this worker's own departure, by peer. */
  private final BitSet requestedSlots = new BitSet();

  private final BitSet confirmedSlots = new BitSet();
  private BitSet undeliveredSlots = new BitSet();
  private boolean hasSentCompletion;

  /** Whether this worker was leaving when an epoch excluded it, so that it takes no part. */
  private boolean isOutsideEpoch;

  /** The balances that this worker has received from departed ones, minus any that it has sent. */
  private double transferredBalance;

  Departures(
      Grid grid,
      Links links,
      StatusBoard board,
      Exchange exchange,
      EpochPlanner planner,
      EpochRoot root,
      BooleanSupplier isSettled,
      Runnable onEvent) {
    this.grid = grid;
    this.links = links;
    this.board = board;
    this.exchange = exchange;
    this.planner = planner;
    this.root = root;
    this.isSettled = isSettled;
    this.onEvent = onEvent;
  }

  void startEpoch(Epoch epoch) {
    unansweredSlots.clear();
    requestedSlots.clear();
    confirmedSlots.clear();
    undeliveredSlots = new BitSet();
    hasSentCompletion = false;
    transferredBalance = 0;
    int localSlot = grid.getLocalSlot();
    isOutsideEpoch =
        epoch.getId() < 0
            || (grid.getPlacement().isLeaving(localSlot)
                && epoch.getExcludedSlotsList().contains(localSlot)
                && epoch.getRoot() != localSlot);
  }

  /** Forgets the worker of {@code slot}, which has been lost or replaced. */
  void resetSlot(int slot) {
    unansweredSlots.clear(slot);
    requestedSlots.clear(slot);
    confirmedSlots.clear(slot);
  }

  /** Returns the change that this worker and its departed peers have sent, minus that received. */
  double getBalance() {
    return links.getBalance() + transferredBalance;
  }

  void onDeparture(int sender, Departure departure) {
    switch (departure.getKind()) {
      case REQUEST -> {
        board.markDeparting(sender);
        unansweredSlots.set(sender);
      }
      case CONFIRMATION -> confirmedSlots.set(sender);
      case COMPLETION -> applyCompletion(sender, departure);
      case UNRECOGNIZED ->
          throw new IllegalStateException("unexpected departure kind " + departure.getKindValue());
    }
  }

  /** Every worker that takes part has started the epoch, so only joiners get the amended one. */
  private void applyCompletion(int sender, Departure completion) {
    boolean isSuccessor = completion.getSuccessor() == grid.getLocalSlot();
    transferredBalance += isSuccessor ? completion.getBalance() : 0;
    board.markDeparted(sender);
    Epoch.Builder amended = planner.excludeSlot(links.getEpoch(), sender);
    if (completion.hasProgress()) {
      amended.setRoot(completion.getSuccessor());
    }
    links.amendEpoch(amended.build());
    if (completion.hasProgress() && isSuccessor) {
      root.adoptEpoch(links.getEpoch(), completion.getProgress());
    }
  }

  /** Confirms the requests of the workers to which this one sends nothing more. */
  void confirmRequests() {
    if (unansweredSlots.isEmpty() || !isSettled.getAsBoolean()) {
      return;
    }
    for (int slot : unansweredSlots.stream().toArray()) {
      if (!exchange.isEncodingFor(slot)) {
        unansweredSlots.clear(slot);
        links.send(slot, createMessage(Departure.Kind.CONFIRMATION));
      }
    }
  }

  private static Message.Builder createMessage(Departure.Kind kind) {
    return Message.newBuilder().setDeparture(Departure.newBuilder().setKind(kind));
  }

  /** Takes the next step for this worker, which has no units. Returns whether it may stop. */
  boolean advanceLocalDeparture() {
    if (isOutsideEpoch || links.getEpoch().getSchedule() != Epoch.Schedule.EAGER) {
      return true;
    }
    if (!hasSentCompletion) {
      board.markDeparting(grid.getLocalSlot());
      for (int slot : streamLiveSlots().filter(slot -> !requestedSlots.get(slot)).toArray()) {
        requestedSlots.set(slot);
        links.send(slot, createMessage(Departure.Kind.REQUEST));
      }
      if (streamLiveSlots().allMatch(slot -> confirmedSlots.get(slot) || board.isExpendable(slot))
          && exchange.drainChanges()
          && isSettled.getAsBoolean()) {
        findSuccessor().ifPresent(this::sendCompletion);
      }
    }
    return hasSentCompletion && undeliveredSlots.stream().allMatch(board::isExpendable);
  }

  private IntStream streamLiveSlots() {
    return IntStream.range(0, grid.getSlotCount()).filter(grid.getPlacement()::isLive);
  }

  /** A successor that leaves later needs this worker's confirmation or completion first. */
  private OptionalInt findSuccessor() {
    Placement placement = grid.getPlacement();
    return streamLiveSlots()
        .filter(slot -> confirmedSlots.get(slot) && !placement.isLeaving(slot))
        .boxed()
        .sorted(Comparator.comparing(board::isAbsent).thenComparing(board::isSlow))
        .mapToInt(Integer::intValue)
        .findFirst();
  }

  private void sendCompletion(int successor) {
    Departure.Builder completion =
        Departure.newBuilder()
            .setKind(Departure.Kind.COMPLETION)
            .setSuccessor(successor)
            .setBalance(getBalance());
    if (root.isRoot()) {
      completion.setProgress(planner.getProgress());
      root.releaseEpoch();
    }
    hasSentCompletion = true;
    transferredBalance = -links.getBalance();
    board.markChanged();
    BitSet undelivered = undeliveredSlots;
    for (int slot : streamLiveSlots().toArray()) {
      undelivered.set(slot);
      links.send(
          slot,
          Message.newBuilder().setDeparture(completion),
          ByteBuffer.allocate(0),
          () -> {
            undelivered.clear(slot);
            onEvent.run();
          });
    }
  }
}
