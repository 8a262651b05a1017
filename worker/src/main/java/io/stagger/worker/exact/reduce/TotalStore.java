package io.stagger.worker.exact.reduce;

import io.stagger.worker.exact.proto.ExactMessage;
import io.stagger.worker.exact.proto.TotalCopy;
import io.stagger.worker.exact.proto.TotalKey;
import java.nio.ByteBuffer;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.OptionalInt;
import org.jspecify.annotations.Nullable;

/**
 * The encoded totals that this worker holds, as a root or as a replica. A root that has just taken
 * its role fetches the total from the other candidates for that role.
 */
final class TotalStore {
  private record Key(int round, int role) {
    TotalKey toMessage() {
      return TotalKey.newBuilder().setRound(round).setRole(role).build();
    }
  }

  private final ReduceRouter router;
  private final Map<Key, ByteBuffer> totals = new HashMap<>();

  /** The other worker that is known to hold each total. */
  private final Map<Key, Integer> otherHolders = new LinkedHashMap<>();

  /** The workers that have not answered, for each total that is being fetched. */
  private final Map<Key, BitSet> awaitedWorkers = new LinkedHashMap<>();

  private int currentRound;

  TotalStore(ReduceRouter router) {
    this.router = router;
  }

  void startRound(int round) {
    currentRound = round;
    totals.keySet().removeIf(key -> key.round() < round);
    otherHolders.keySet().retainAll(totals.keySet());
    awaitedWorkers.keySet().removeIf(key -> key.round() < round);
  }

  /** Returns the total with which {@code round} starts. */
  @Nullable ByteBuffer findTotal(int round, int role) {
    return totals.get(new Key(round, role));
  }

  /** Keeps the total with which {@code round} starts, and sends it to a replica. */
  void storeTotal(int round, int role, ByteBuffer total) {
    Key key = new Key(round, role);
    putTotal(key, total);
    replicateTotal(key);
  }

  private void replicateTotal(Key key) {
    router.chooseReplica(key.role()).ifPresent(replica -> sendCopy(replica, key));
  }

  void fetchTotalIfMissing(int round, int role) {
    Key key = new Key(round, role);
    if (round < currentRound || totals.containsKey(key) || awaitedWorkers.containsKey(key)) {
      return;
    }
    BitSet holders = new BitSet();
    router.streamTotalHolders(role).forEach(holders::set);
    awaitedWorkers.put(key, holders);
    requestTotal(key);
  }

  /**
   * Fetches the totals of this worker's new roles during the maps of {@code round}. Only {@link
   * #fetchTotalIfMissing} can declare one lost.
   */
  void prefetchTotals(int round) {
    router
        .streamLocalRootRoles()
        .mapToObj(role -> new Key(round, role))
        .filter(key -> !totals.containsKey(key))
        .forEach(this::requestTotal);
  }

  private void requestTotal(Key key) {
    router
        .streamTotalHolders(key.role())
        .forEach(worker ->
            router.sendMessage(
                worker,
                ExactMessage.newBuilder().setTotalRequest(key.toMessage()),
                ByteBuffer.allocate(0)));
  }

  void onRequest(int sender, TotalKey request) {
    sendCopy(sender, new Key(request.getRound(), request.getRole()));
  }

  void onCopy(int sender, TotalCopy copy, ByteBuffer payload) {
    Key key = new Key(copy.getKey().getRound(), copy.getKey().getRole());
    BitSet awaited = awaitedWorkers.get(key);
    if (!copy.getMissing()) {
      putTotal(key, payload);
      otherHolders.put(key, sender);
    } else if (awaited != null) {
      awaited.clear(sender);
    }
  }

  /** Restores the second copy of each total, so that a further loss does not repeat the round. */
  void removeWorker(int lostWorker) {
    awaitedWorkers.values().forEach(awaited -> awaited.clear(lostWorker));
    otherHolders.keySet().stream()
        .filter(key -> totals.containsKey(key) && otherHolders.getOrDefault(key, -1) == lostWorker)
        .toList()
        .forEach(this::replicateTotal);
  }

  /** Probes the awaited workers, and returns the last round with a total that none can send. */
  OptionalInt findRoundWithLostTotal() {
    awaitedWorkers.values().forEach(awaited -> router.probeWorkers(awaited.stream()));
    return awaitedWorkers.entrySet().stream()
        .filter(entry -> entry.getValue().stream().noneMatch(router::isResponsive))
        .mapToInt(entry -> entry.getKey().round())
        .max();
  }

  private void putTotal(Key key, ByteBuffer total) {
    if (key.round() >= currentRound) {
      totals.put(key, total);
      awaitedWorkers.remove(key);
    }
  }

  private void sendCopy(int worker, Key key) {
    ByteBuffer total = totals.get(key);
    if (total != null) {
      otherHolders.put(key, worker);
    }
    TotalCopy.Builder copy =
        TotalCopy.newBuilder().setKey(key.toMessage()).setMissing(total == null);
    router.sendMessage(
        worker,
        ExactMessage.newBuilder().setTotalCopy(copy),
        total == null ? ByteBuffer.allocate(0) : total);
  }
}
