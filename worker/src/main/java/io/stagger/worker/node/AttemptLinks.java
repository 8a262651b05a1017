package io.stagger.worker.node;

import io.stagger.transport.Network;
import io.stagger.transport.Peer;
import io.stagger.transport.ReliableLink;
import io.stagger.transport.Service;
import io.stagger.transport.runtime.EventLoop;
import io.stagger.worker.stage.Placement;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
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

  /** Frames that overtook the binding of their sender, whose window bounds them. */
  private List<Runnable> earlyFrames = new ArrayList<>();

  AttemptLinks(
      EventLoop loop,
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
    ByteBuffer copy = ByteBuffer.allocate(payload.remaining()).order(ByteOrder.LITTLE_ENDIAN);
    copy.put(payload.duplicate()).flip();
    loop.execute(() -> receiver.onMessage(worker, header, copy));
    if (onDelivered != null) {
      loop.execute(onDelivered);
    }
  }

  void onFrame(Peer sender, byte[] header, ByteBuffer payload) {
    dispatchFrame(sender, header, (link, frame) -> link.onFrame(frame, payload));
  }

  void onDeferredFrame(Peer sender, byte[] header) {
    dispatchFrame(sender, header, ReliableLink::onDeferredFrame);
  }

  private void dispatchFrame(
      Peer sender, byte[] header, BiConsumer<ReliableLink, ByteBuffer> handler) {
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
        && current.getWorker(worker).getIncarnation() == sender.incarnation()) {
      handler.accept(getLink(worker), frame);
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
    ReliableLink link = links.remove(worker);
    if (link != null) {
      link.close();
    }
  }

  private ReliableLink getLink(int worker) {
    return links.computeIfAbsent(worker, this::createLink);
  }

  private ReliableLink createLink(int worker) {
    Placement current = placement.get();
    Peer peer = Peer.of(current.getWorker(worker));
    byte[] prefix =
        ByteBuffer.allocate(PREFIX_BYTES)
            .putLong(attemptId)
            .putInt(workerIndex)
            .putInt(current.getBindingEpoch(workerIndex))
            .putInt(current.getBindingEpoch(worker))
            .array();
    ReliableLink link =
        new ReliableLink(
            loop,
            prefix,
            (header, payload) -> {
              activity.recordMessage((long) header.length + payload.remaining());
              network.send(peer, Service.STAGE, header, payload);
            },
            (header, payload) -> receiver.onMessage(worker, header, payload));
    if (!current.isLive(worker)) {
      link.close();
    }
    return link;
  }
}
