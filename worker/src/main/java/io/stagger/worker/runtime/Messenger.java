package io.stagger.worker.runtime;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import io.stagger.transport.Network;
import io.stagger.worker.runtime.proto.Envelope;
import io.stagger.worker.stage.Placement;
import io.stagger.worker.stage.StageLinks;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Divides an attempt's links into typed channels. A message waits until its channel is open and
 * this worker has the sender's placement. Messages of lost workers are dropped.
 */
public final class Messenger {
  /** Leaves the rest of a network message for the header. */
  private static final int MAX_FRAGMENT_BYTES = Network.MAX_MESSAGE_BYTES / 2;

  private record Delivery(int sender, Envelope envelope, ByteBuffer payload) {}

  private final StageLinks links;
  private final Topology topology;
  private final Map<Envelope.Channel, Channel.Receiver<ByteString>> receivers =
      new EnumMap<>(Envelope.Channel.class);
  private final Map<Integer, List<ByteBuffer>> fragmentsBySender = new HashMap<>();
  private final List<Delivery> deferredDeliveries = new ArrayList<>();
  private IntConsumer arrivalListener = _ -> {};

  Messenger(StageLinks links, Topology topology) {
    this.links = links;
    this.topology = topology;
  }

  /** Returns the remaining bytes of all {@code buffers}, whose positions do not change. */
  public static ByteBuffer concatenateBuffers(List<ByteBuffer> buffers) {
    if (buffers.size() == 1) {
      return buffers.getFirst();
    }
    int byteCount = Math.toIntExact(buffers.stream().mapToLong(ByteBuffer::remaining).sum());
    ByteBuffer output = ByteBuffer.allocate(byteCount).order(ByteOrder.LITTLE_ENDIAN);
    buffers.forEach(buffer -> output.put(buffer.duplicate()));
    return output.flip();
  }

  /** Returns the sending side of {@code channel}. */
  public <M extends MessageLite> Channel<M> getChannel(Envelope.Channel channel) {
    return (worker, message, payload, onDelivered) ->
        sendEnvelope(
            worker,
            Envelope.newBuilder()
                .setChannel(channel)
                .setPlacementEpoch(topology.getPlacement().getEpoch())
                .setBody(message.toByteString())
                .build(),
            payload,
            onDelivered);
  }

  /** Opens {@code channel}. The messages that waited for it are delivered within this call. */
  public <M> void setReceiver(
      Envelope.Channel channel, Parser<M> parser, Channel.Receiver<M> receiver) {
    receivers.put(
        channel,
        (sender, body, payload) -> {
          try {
            receiver.onMessage(sender, parser.parseFrom(body), payload);
          } catch (InvalidProtocolBufferException e) {
            throw new IllegalStateException(
                "malformed message from worker %d on channel %s".formatted(sender, channel), e);
          }
        });
    deliverDeferredMessages();
  }

  /** {@code listener} gets the sender of each message on arrival, before any receiver. */
  void setArrivalListener(IntConsumer listener) {
    arrivalListener = listener;
  }

  void onMessage(int sender, byte[] header, ByteBuffer payload)
      throws InvalidProtocolBufferException {
    arrivalListener.accept(sender);
    Envelope envelope = Envelope.parseFrom(header);
    List<ByteBuffer> fragments = fragmentsBySender.computeIfAbsent(sender, _ -> new ArrayList<>());
    fragments.add(payload);
    if (envelope.getChannel() != Envelope.Channel.FRAGMENT) {
      ByteBuffer wholePayload = concatenateBuffers(fragments);
      fragments.clear();
      deliverMessage(new Delivery(sender, envelope, wholePayload));
    }
  }

  /** Drops the incomplete message of a lost worker, whose slot may get another one. */
  void discardFragments(int sender) {
    fragmentsBySender.remove(sender);
  }

  void deliverDeferredMessages() {
    // A receiver may open another channel, so each step starts from the oldest message again.
    for (int index = 0; index < deferredDeliveries.size(); index++) {
      if (findReceiver(deferredDeliveries.get(index).envelope()) != null) {
        deliverMessage(deferredDeliveries.remove(index));
        index = -1;
      }
    }
  }

  private Channel.@Nullable Receiver<ByteString> findReceiver(Envelope envelope) {
    return envelope.getPlacementEpoch() > topology.getPlacement().getEpoch()
        ? null
        : receivers.get(envelope.getChannel());
  }

  private void deliverMessage(Delivery delivery) {
    Channel.Receiver<ByteString> receiver = findReceiver(delivery.envelope());
    if (receiver == null) {
      deferredDeliveries.add(delivery);
    } else if (isBetweenCurrentBindings(delivery)) {
      receiver.onMessage(delivery.sender(), delivery.envelope().getBody(), delivery.payload());
    }
  }

  /** A deferred message or placement can outlast a binding at either end. */
  private boolean isBetweenCurrentBindings(Delivery delivery) {
    Placement placement = topology.getPlacement();
    int epoch = delivery.envelope().getPlacementEpoch();
    return placement.isLive(delivery.sender())
        && epoch >= placement.getBindingEpoch(delivery.sender())
        && epoch >= placement.getBindingEpoch(topology.getLocalWorker());
  }

  private void sendEnvelope(
      int worker, Envelope envelope, ByteBuffer payload, @Nullable Runnable onDelivered) {
    int start = payload.position();
    for (; payload.limit() - start > MAX_FRAGMENT_BYTES; start += MAX_FRAGMENT_BYTES) {
      links.send(worker, Envelope.getDefaultInstance(), payload.slice(start, MAX_FRAGMENT_BYTES));
    }
    ByteBuffer lastFragment = payload.slice(start, payload.limit() - start);
    if (onDelivered == null) {
      links.send(worker, envelope, lastFragment);
    } else {
      links.send(worker, envelope, lastFragment, onDelivered);
    }
  }
}
