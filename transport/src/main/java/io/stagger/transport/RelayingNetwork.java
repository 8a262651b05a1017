package io.stagger.transport;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.stagger.transport.proto.RelayRoute;
import io.stagger.transport.proto.RelayedMessage;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Sends the messages to workers beyond a cut through a third worker, so that a job that needs both
 * sides continues. A relay keeps no state, and the senders' windows bound what it queues.
 */
public final class RelayingNetwork extends ForwardingNetwork {
  private static final Logger LOG = LoggerFactory.getLogger(RelayingNetwork.class);

  private final Map<String, Receiver> receiversByService = new HashMap<>();
  private final Map<Long, Peer> relaysByTarget = new HashMap<>();

  /** Call it on the event loop. */
  public RelayingNetwork(Network network) {
    super(network);
    network.setReceiver(Service.RELAY, this::onRelayedMessage);
  }

  /** Replaces all routes. Each target gets one relay, so that its messages stay in order. */
  public void setRoutes(List<RelayRoute> routes) {
    relaysByTarget.clear();
    for (RelayRoute route : routes) {
      for (int index = 0; index < route.getTargetIncarnationsCount(); index++) {
        relaysByTarget.put(
            route.getTargetIncarnations(index),
            Peer.of(route.getRelays(index % route.getRelaysCount())));
      }
    }
  }

  @Override
  public void setReceiver(Service service, Receiver receiver) {
    receiversByService.put(service.name(), receiver);
    network.setReceiver(service, receiver);
  }

  @Override
  public void send(Peer target, Service service, byte[] header, ByteBuffer payload) {
    Peer relay = relaysByTarget.isEmpty() ? null : relaysByTarget.get(target.incarnation());
    if (relay == null) {
      network.send(target, service, header, payload);
      return;
    }
    RelayedMessage message =
        RelayedMessage.newBuilder()
            .setSource(getLocalPeer().toWorkerInfo())
            .setTarget(target.toWorkerInfo())
            .setService(service.name())
            .setHeader(ByteString.copyFrom(header))
            .build();
    if ((long) message.getSerializedSize() + payload.remaining() <= MAX_MESSAGE_BYTES) {
      network.send(relay, Service.RELAY, message.toByteArray(), payload);
    } else {
      network.send(target, service, header, payload);
    }
  }

  private void onRelayedMessage(Peer sender, byte[] header, ByteBuffer payload) {
    try {
      RelayedMessage message = RelayedMessage.parseFrom(header);
      Peer target = Peer.of(message.getTarget());
      Receiver receiver = receiversByService.get(message.getService());
      // The second hop is direct whatever this worker's routes are, so no message can loop.
      if (target.incarnation() != getLocalPeer().incarnation()) {
        network.send(target, Service.RELAY, header, payload);
      } else if (receiver != null) {
        receiver.onMessage(
            Peer.of(message.getSource()), message.getHeader().toByteArray(), payload);
      }
    } catch (InvalidProtocolBufferException e) {
      LOG.warn("ignoring a malformed relayed message from {}", sender, e);
    }
  }
}
