package io.stagger.worker.node;

import io.stagger.transport.Network;
import io.stagger.transport.Peer;
import io.stagger.transport.ReliableLink;
import io.stagger.transport.Service;
import io.stagger.transport.runtime.EventLoop;
import io.stagger.worker.stage.PartitionGroups;
import io.stagger.worker.stage.Placement;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ObjIntConsumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The links from one binding of a slot to the others, fenced by attempt id and binding epochs. */
final class AttemptLinks {
  /** A frame starts with the attempt id, the sender's slot, and the binding epochs of both ends. */
  static final int PREFIX_BYTES = Long.BYTES + 3 * Integer.BYTES;

  interface Receiver {
    void onMessage(int sender, byte[] header, ByteBuffer payload);
  }

  private final EventLoop loop;
  private final Network network;
  private final long attemptId;
  private final int workerIndex;
  private final Supplier<Placement> placement;
  private final ActivityRecorder activity;
  private final Receiver receiver;
  private final Map<Integer, ReliableLink> links = new HashMap<>();
  private final GridRouter router;
  private boolean usesRelays;
  private boolean hasRelayFailover;

  /** Frames that overtook the binding of their sender, whose window bounds them. */
  private List<Runnable> earlyFrames = new ArrayList<>();

  AttemptLinks(
      EventLoop loop,
      PartitionGroups groups,
      Network network,
      long attemptId,
      int workerIndex,
      Supplier<Placement> placement,
      ActivityRecorder activity,
      Receiver receiver) {
    this.loop = loop;
    this.network = network;
    this.attemptId = attemptId;
    this.workerIndex = workerIndex;
    this.placement = placement;
    this.activity = activity;
    this.receiver = receiver;
    router =
        new GridRouter(
            loop,
            groups,
            workerIndex,
            slot -> placement.get().isLive(slot),
            this::transmitBatch,
            this::onRoutedFrame);
  }

  static long readAttemptId(byte[] header) {
    return ByteBuffer.wrap(header).getLong();
  }

  void send(int worker, byte[] header, ByteBuffer payload, @Nullable Runnable onDelivered) {
    if (worker != workerIndex) {
      getLink(worker).send(header, payload, onDelivered);
      return;
    }
    // The receiver owns its buffer, and the sender may have given this one to other workers too.
    ByteBuffer copy = GridRouter.copyBuffer(payload);
    loop.execute(() -> receiver.onMessage(worker, header, copy));
    if (onDelivered != null) {
      loop.execute(onDelivered);
    }
  }

  void setUsesRelays(boolean usesRelays) {
    this.usesRelays = usesRelays;
  }

  void enableRelayFailover() {
    hasRelayFailover = true;
  }

  /** With relays, silence indicates a cut only once every kind of route has failed. */
  boolean isSilent(ReliableLink link) {
    return link.isPeerSilent()
        && (!(usesRelays || hasRelayFailover)
            || link.getUnansweredProbeCount() > GridRouter.ROUTE_CYCLE_LENGTH);
  }

  void onFrame(Peer sender, byte[] header, ByteBuffer payload) {
    dispatchFrame(
        sender,
        header,
        (frame, worker) -> {
          if (frame.hasRemaining()) {
            getLink(worker).onFrame(frame, payload);
          } else {
            router.onBatch(payload);
          }
        });
  }

  void onDeferredFrame(Peer sender, byte[] header) {
    dispatchFrame(sender, header, (frame, worker) -> getLink(worker).onDeferredFrame(frame));
  }

  private void onRoutedFrame(int routeIndex, byte[] header, ByteBuffer payload) {
    dispatchFrame(
        /* sender= */ null,
        header,
        (frame, worker) -> {
          router.adoptRoute(worker, routeIndex);
          getLink(worker).onFrame(frame, payload);
        });
  }

  /** {@code sender} is null for a frame of a batch, which only its binding epoch identifies. */
  private void dispatchFrame(
      @Nullable Peer sender, byte[] header, ObjIntConsumer<ByteBuffer> handler) {
    ByteBuffer frame = ByteBuffer.wrap(header).position(Long.BYTES);
    int worker = frame.getInt();
    int senderEpoch = frame.getInt();
    int receiverEpoch = frame.getInt();
    Placement current = placement.get();
    if (worker < 0
        || worker >= current.getSlotCount()
        || receiverEpoch != current.getBindingEpoch(workerIndex)) {
      return;
    }
    if (senderEpoch > current.getEpoch()) {
      earlyFrames.add(() -> dispatchFrame(sender, header, handler));
    } else if (senderEpoch == current.getBindingEpoch(worker)
        && (sender == null || current.getWorker(worker).getIncarnation() == sender.incarnation())) {
      handler.accept(frame, worker);
    }
  }

  /** Handles the frames of the bindings that the placement has gained. */
  void replayEarlyFrames() {
    List<Runnable> frames = earlyFrames;
    earlyFrames = new ArrayList<>();
    frames.forEach(Runnable::run);
  }

  List<Long> listIncarnations(Predicate<ReliableLink> filter) {
    return links.entrySet().stream()
        .filter(link -> filter.test(link.getValue()))
        .map(link -> placement.get().getWorker(link.getKey()).getIncarnation())
        .toList();
  }

  /** Ends the link of a slot that was vacated or bound. Its next use creates another. */
  void closeLink(int worker) {
    router.resetRoute(worker);
    ReliableLink link = links.remove(worker);
    if (link != null) {
      link.close();
    }
  }

  private ReliableLink getLink(int worker) {
    return links.computeIfAbsent(worker, this::createLink);
  }

  private ReliableLink createLink(int worker) {
    Peer peer = Peer.of(placement.get().getWorker(worker));
    ReliableLink link =
        new ReliableLink(
            loop,
            encodePrefix(worker),
            (header, payload) -> {
              if (usesRelays || (hasRelayFailover && router.hasLeftFirstRoute(worker))) {
                router.sendFrame(worker, header, payload);
              } else {
                transmitMessage(peer, header, payload);
              }
            },
            (header, payload) -> receiver.onMessage(worker, header, payload));
    link.setProbeTimeoutListener(() -> router.advanceRoute(worker));
    if (!placement.get().isLive(worker)) {
      link.close();
    }
    return link;
  }

  /** The header of a batch is only the prefix. */
  private void transmitBatch(ByteBuffer batch, int worker) {
    if (placement.get().isLive(worker)) {
      transmitMessage(Peer.of(placement.get().getWorker(worker)), encodePrefix(worker), batch);
    }
  }

  private void transmitMessage(Peer peer, byte[] header, ByteBuffer payload) {
    activity.recordMessage((long) header.length + payload.remaining());
    network.send(peer, Service.STAGE, header, payload);
  }

  private byte[] encodePrefix(int worker) {
    return ByteBuffer.allocate(PREFIX_BYTES)
        .putLong(attemptId)
        .putInt(workerIndex)
        .putInt(placement.get().getBindingEpoch(workerIndex))
        .putInt(placement.get().getBindingEpoch(worker))
        .array();
  }
}
