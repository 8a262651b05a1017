package io.stagger.worker.exact.reduce;

import io.stagger.worker.exact.proto.ExactMessage;
import io.stagger.worker.exact.proto.Update;
import io.stagger.worker.exact.state.ShardUpdates.ShardUpdate;
import java.nio.ByteBuffer;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * Sends one role's update to the workers that sent it a partial. A paused worker sends none, so no
 * updates queue up for it.
 */
final class UpdatePublisher {
  private final ReduceRouter router;
  private final ReduceId id;
  private final int role;
  private final BitSet subscribers = new BitSet();
  private @Nullable ShardUpdate update;

  UpdatePublisher(ReduceRouter router, ReduceId id, int role) {
    this.router = router;
    this.id = id;
    this.role = role;
  }

  void addSubscriber(int worker) {
    if (!subscribers.get(worker)) {
      subscribers.set(worker);
      sendUpdate(worker);
    }
  }

  /** Another worker may take the slot of a lost one, and subscribe again. */
  void removeSubscriber(int lostWorker) {
    subscribers.clear(lostWorker);
  }

  void publishUpdate(Update.Builder header, ByteBuffer payload) {
    header.setRound(id.round()).setAbsolute(id.isAbsolute()).setRole(role);
    update = new ShardUpdate(header.build(), payload);
    // Publishers start at different subscribers, so that they do not all load one link at a time.
    int self = router.getLocalWorker();
    subscribers.stream().filter(worker -> worker > self).forEach(this::sendUpdate);
    subscribers.stream().filter(worker -> worker <= self).forEach(this::sendUpdate);
  }

  private void sendUpdate(int worker) {
    if (update != null) {
      ExactMessage.Builder message = ExactMessage.newBuilder().setUpdate(update.header());
      router.sendMessage(worker, message, update.payload());
    }
  }
}
