package io.stagger.worker.node;

import io.stagger.transport.Network;
import io.stagger.transport.Peer;
import io.stagger.transport.Service;
import io.stagger.transport.proto.LeaderReply;
import io.stagger.transport.proto.WorkerMessage;
import io.stagger.transport.runtime.Cancellable;
import io.stagger.transport.runtime.EventLoop;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Tracks which coordinator leads, and repeats each request until a leader answers it. */
final class LeaderConnection {
  private static final long LEADER_TIMEOUT_NANOS = Duration.ofMillis(1_500).toNanos();
  private static final Duration RETRY_INTERVAL = Duration.ofSeconds(1);
  private static final byte[] BUSY_SIGNAL =
      WorkerMessage.newBuilder().setIsBusy(true).build().toByteArray();

  private record Request(WorkerMessage message, Consumer<LeaderReply> onReply) {}

  private final EventLoop loop;
  private final Network network;
  private final RandomGenerator random;
  private final List<Peer> coordinators;
  private final Map<Long, Request> requests = new LinkedHashMap<>();
  private @Nullable Peer leader;
  private long leaderTerm;
  private long lastContactNanos;

  LeaderConnection(WorkerEnvironment environment, List<Peer> coordinators) {
    loop = environment.loop();
    network = environment.network();
    random = environment.random();
    this.coordinators = List.copyOf(coordinators);
  }

  void recordContact(Peer sender, long term) {
    lastContactNanos = loop.nanoTime();
    leader = new Peer(sender.host(), sender.port(), Peer.ANY_INCARNATION);
    network.setBusySignal(leader, BUSY_SIGNAL);
    if (term != leaderTerm) {
      leaderTerm = term;
      requests.values().forEach(request -> send(request.message()));
    }
  }

  /** Sends to the leader, and to every coordinator while the leader is unknown or silent. */
  void send(WorkerMessage message) {
    byte[] header = message.toByteArray();
    if (leader != null) {
      network.send(leader, Service.CONTROL, header);
    }
    if (leader == null || loop.nanoTime() - lastContactNanos > LEADER_TIMEOUT_NANOS) {
      for (Peer coordinator : coordinators) {
        if (!coordinator.equals(leader)) {
          network.send(coordinator, Service.CONTROL, header);
        }
      }
    }
  }

  /** Sends the message that {@code createMessage} builds for a new request id. */
  Cancellable sendRequest(
      LongFunction<WorkerMessage> createMessage, Consumer<LeaderReply> onReply) {
    long requestId = random.nextLong();
    requests.put(requestId, new Request(createMessage.apply(requestId), onReply));
    sendUntilAnswered(requestId);
    return () -> requests.remove(requestId);
  }

  private void sendUntilAnswered(long requestId) {
    Request request = requests.get(requestId);
    if (request != null) {
      send(request.message());
      loop.schedule(RETRY_INTERVAL, () -> sendUntilAnswered(requestId));
    }
  }

  void onReply(LeaderReply reply) {
    Request request = requests.remove(reply.getRequestId());
    if (request != null) {
      request.onReply().accept(reply);
    }
  }
}
