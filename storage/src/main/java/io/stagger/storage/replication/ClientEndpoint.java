package io.stagger.storage.replication;

import com.google.protobuf.InvalidProtocolBufferException;
import io.stagger.storage.proto.StorageMessage;
import io.stagger.storage.proto.StorageMessage.Kind;
import io.stagger.transport.Network;
import io.stagger.transport.Peer;
import io.stagger.transport.Service;
import io.stagger.transport.runtime.EventLoop;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Routes storage messages: replies to this node's transfers, and requests to its server. */
final class ClientEndpoint {
  private static final Logger LOG = LoggerFactory.getLogger(ClientEndpoint.class);

  /** Handles the messages of transfers that other nodes started. */
  interface RequestHandler {
    void handleRequest(TransferChannel replyChannel, StorageMessage message, ByteBuffer payload);
  }

  private final Network network;
  private final RequestHandler requestHandler;
  private final SilenceDetector silenceDetector;
  private final Map<TransferChannel, RemoteTransfer<?>> transfers = new HashMap<>();
  private long lastTransferId;

  ClientEndpoint(EventLoop eventLoop, Network network, RequestHandler requestHandler) {
    this.network = network;
    this.requestHandler = requestHandler;
    silenceDetector =
        new SilenceDetector(eventLoop, peer -> createChannel(peer).sendSignal(Kind.PING));
    network.setReceiver(Service.STORAGE, this::routeMessage);
  }

  TransferChannel createChannel(Peer peer) {
    return new TransferChannel(network, peer, ++lastTransferId, /* isClient= */ true);
  }

  void addTransfer(RemoteTransfer<?> transfer) {
    transfers.put(transfer.channel, transfer);
    silenceDetector.addWatch(transfer.channel.peer());
  }

  void removeTransfer(RemoteTransfer<?> transfer) {
    transfers.remove(transfer.channel);
    silenceDetector.removeWatch(transfer.channel.peer(), transfer.late);
  }

  /** The peer of a paused transfer has no reason to reply, and is not pinged. */
  void setWatched(Peer peer, boolean isWatched) {
    if (isWatched) {
      silenceDetector.addWatch(peer);
    } else {
      silenceDetector.removeWatch(peer, /* wasLate= */ false);
    }
  }

  boolean isSilent(Peer peer) {
    return silenceDetector.isSilent(peer);
  }

  private void routeMessage(Peer sender, byte[] header, ByteBuffer received) {
    StorageMessage message;
    try {
      message = StorageMessage.parseFrom(header);
    } catch (InvalidProtocolBufferException e) {
      LOG.warn("Dropping a malformed storage message from {}: {}", sender, e.toString());
      return;
    }
    ByteBuffer payload = TransferChannel.unpackPayload(message, received);
    var channel =
        new TransferChannel(network, sender, message.getTransferId(), !message.getFromClient());
    if (message.getFromClient()) {
      requestHandler.handleRequest(channel, message, payload);
      return;
    }
    // Only a reply shows that both directions of the link work.
    silenceDetector.recordReply(sender);
    RemoteTransfer<?> transfer = transfers.get(channel);
    if (transfer != null) {
      deliverReply(transfer, message, payload);
    } else if (message.getKind() == Kind.FETCH || message.getKind() == Kind.PROBE) {
      channel.sendSignal(Kind.ABORT);
    }
  }

  private static <R> void deliverReply(
      RemoteTransfer<R> transfer, StorageMessage message, ByteBuffer payload) {
    if (message.getKind() == Kind.ABORT) {
      transfer.listener.handleFailure(transfer, message.getReason());
    } else {
      transfer.handleMessage(message, payload);
    }
  }
}
