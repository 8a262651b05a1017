package io.stagger.storage.replication;

import io.stagger.storage.proto.StorageMessage;
import io.stagger.transport.Peer;
import io.stagger.transport.proto.WorkerInfo;
import java.nio.ByteBuffer;

/** The client side of a transfer with another worker. */
abstract class RemoteTransfer<R> extends Transfer<R> {
  final TransferChannel channel;
  private final ClientEndpoint endpoint;

  RemoteTransfer(ClientEndpoint endpoint, WorkerInfo worker, long length, Listener<R> listener) {
    super(worker, length, listener);
    this.endpoint = endpoint;
    channel = endpoint.createChannel(Peer.of(worker));
  }

  abstract void sendFirstMessage();

  abstract void handleMessage(StorageMessage message, ByteBuffer payload);

  @Override
  final void start() {
    endpoint.addTransfer(this);
    sendFirstMessage();
  }

  @Override
  void close() {
    endpoint.removeTransfer(this);
  }

  @Override
  boolean hasCrossedNetwork() {
    return true;
  }

  @Override
  final boolean isPeerSilent() {
    return endpoint.isSilent(channel.peer());
  }
}
