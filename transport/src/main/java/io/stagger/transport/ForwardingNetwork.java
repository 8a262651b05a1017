package io.stagger.transport;

import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** The base of a network that changes only how another sends and receives. */
public abstract class ForwardingNetwork implements Network {
  protected final Network network;

  protected ForwardingNetwork(Network network) {
    this.network = network;
  }

  @Override
  public long getReceivedByteCount() {
    return network.getReceivedByteCount();
  }

  @Override
  public long getReceivedByteCount(Peer sender, Service service) {
    return network.getReceivedByteCount(sender, service);
  }

  @Override
  public long getQueuedBytes() {
    return network.getQueuedBytes();
  }

  @Override
  public void discardQueuedMessages(Peer target, Service service) {
    network.discardQueuedMessages(target, service);
  }

  @Override
  public Peer getLocalPeer() {
    return network.getLocalPeer();
  }

  @Override
  public void keepConnected(Map<Service, List<Peer>> peers) {
    network.keepConnected(peers);
  }

  @Override
  public void setBusySignal(Peer target, byte[] header) {
    network.setBusySignal(target, header);
  }

  @Override
  public void probeAddress(Peer peer, Consumer<Boolean> onResult) {
    network.probeAddress(peer, onResult);
  }

  @Override
  public void setExitListener(Consumer<Peer> listener) {
    network.setExitListener(listener);
  }
}
