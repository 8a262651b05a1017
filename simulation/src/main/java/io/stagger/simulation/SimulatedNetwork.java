package io.stagger.simulation;

import io.stagger.transport.Network;
import io.stagger.transport.Peer;
import io.stagger.transport.Service;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.time.Duration;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** Connects simulated processes, with delay, reordering, loss, duplication and one-way cuts. */
public final class SimulatedNetwork {
  private record Address(String host, int port) {}

  private record Connection(Peer source, Peer target, Service service) {}

  private record Link(String sourceHost, String targetHost) {}

  private final Simulator simulator;
  private final RandomGenerator random;
  private final Map<Address, Endpoint> endpoints = new HashMap<>();
  private final Map<Peer, Endpoint> outboundOnlyEndpoints = new HashMap<>();
  private final Set<String> pinnedHosts = new HashSet<>();
  private final Set<Link> cutLinks = new HashSet<>();
  private final Map<String, Long> sendNanosByHost = new HashMap<>();
  private final Map<String, SharedLink> uplinksByHost = new HashMap<>();
  private final Map<String, SharedLink> downlinksByHost = new HashMap<>();
  private final Map<Peer, Long> receivedByteCounts = new HashMap<>();
  private final Map<Connection, Long> byteCountsByConnection = new HashMap<>();
  private long minDelayNanos = 50_000;
  private long maxDelayNanos = 500_000;
  private long sendNanosPerByte;
  private double lossProbability;
  private double duplicationProbability;
  private int probeCount;

  public SimulatedNetwork(Simulator simulator) {
    this.simulator = simulator;
    this.random = simulator.createRandom();
  }

  /** Makes {@code process} listen at the address of {@code peer}, replacing any earlier process. */
  public Network attach(SimulatedProcess process, Peer peer) {
    Endpoint endpoint = new Endpoint(process, peer);
    if (pinnedHosts.contains(peer.host())) {
      outboundOnlyEndpoints.put(peer, endpoint);
    } else {
      endpoints.put(new Address(peer.host(), peer.port()), endpoint);
    }
    return endpoint;
  }

  /**
   * Keeps {@code host} resolving to its current processes. Later ones with that name exchange
   * messages, as over their own outbound connections, but fail {@link Network#probeAddress}.
   */
  public void pinHost(String host) {
    pinnedHosts.add(host);
  }

  /** Resolves {@code host} to its later processes. The current ones still exchange messages. */
  public void reassignHost(String host) {
    endpoints.values().stream()
        .filter(endpoint -> endpoint.peer.host().equals(host))
        .forEach(endpoint -> outboundOnlyEndpoints.put(endpoint.peer, endpoint));
    endpoints.keySet().removeIf(address -> address.host().equals(host));
  }

  /** Returns the number of calls of {@link Network#probeAddress} by all processes. */
  public int getProbeCount() {
    return probeCount;
  }

  /** Returns the number of pairs of a process and a peer to which it has sent a message. */
  public int countUsedLinks() {
    return endpoints.values().stream().mapToInt(endpoint -> endpoint.targets.size()).sum();
  }

  /** Sets the range of delays. Each message draws its own, so messages overtake each other. */
  public void setDelay(Duration min, Duration max) {
    minDelayNanos = min.toNanos();
    maxDelayNanos = max.toNanos();
  }

  /** Makes each process send its payloads one after another, so that later messages wait. */
  public void setSendNanosPerByte(long nanos) {
    sendNanosPerByte = nanos;
  }

  /** Like {@link #setSendNanosPerByte(long)}, for the processes of one host. */
  public void setSendNanosPerByte(String host, long nanos) {
    sendNanosByHost.put(host, nanos);
  }

  /** Limits what {@code host} sends to other hosts, and what it receives. 0 removes the limit. */
  public void setLinkNanosPerByte(String host, long nanos) {
    uplinksByHost.computeIfAbsent(host, _ -> new SharedLink(simulator)).setNanosPerByte(nanos);
    downlinksByHost.computeIfAbsent(host, _ -> new SharedLink(simulator)).setNanosPerByte(nanos);
  }

  public void setLossProbability(double probability) {
    lossProbability = probability;
  }

  public void setDuplicationProbability(double probability) {
    duplicationProbability = probability;
  }

  /** Drops the messages of one direction. */
  public void cutLink(String sourceHost, String targetHost) {
    cutLinks.add(new Link(sourceHost, targetHost));
  }

  public boolean isCut(String sourceHost, String targetHost) {
    return !cutLinks.isEmpty() && cutLinks.contains(new Link(sourceHost, targetHost));
  }

  public void healLinks() {
    cutLinks.clear();
  }

  private final class Endpoint implements Network {
    private final SimulatedProcess process;
    private final Peer peer;
    private final Map<Service, Receiver> receivers = new EnumMap<>(Service.class);
    private final Set<Peer> targets = new HashSet<>();
    private Consumer<Peer> exitListener = _ -> {};
    private long sendEndNanos;

    Endpoint(SimulatedProcess process, Peer peer) {
      this.process = process;
      this.peer = peer;
    }

    @Override
    public Peer getLocalPeer() {
      return peer;
    }

    @Override
    public long getReceivedByteCount() {
      return receivedByteCounts.getOrDefault(peer, 0L);
    }

    /** Counts the bytes on each limited link that they pass, since other messages arrive whole. */
    @Override
    public long getReceivedByteCount(Peer sender, Service service) {
      return byteCountsByConnection.getOrDefault(new Connection(sender, peer, service), 0L);
    }

    /** Messages leave a simulated process at once. */
    @Override
    public long getQueuedBytes() {
      return 0;
    }

    @Override
    public void discardQueuedMessages(Peer target, Service service) {
      Stream.of(uplinksByHost.get(peer.host()), downlinksByHost.get(target.host()))
          .filter(Objects::nonNull)
          .forEach(link -> link.discardTransfers(new Connection(peer, target, service)));
    }

    @Override
    public void setReceiver(Service service, Receiver receiver) {
      receivers.put(service, receiver);
    }

    @Override
    public void setExitListener(Consumer<Peer> listener) {
      exitListener = listener;
    }

    @Override
    public void send(Peer target, Service service, byte[] header, ByteBuffer payload) {
      long byteCount = (long) header.length + payload.remaining();
      Network.checkMessageLength(byteCount);
      targets.add(target);
      // The copy is made on arrival, so a sender that reuses its buffer too early is caught.
      ByteBuffer view = payload.slice();
      Runnable arrival =
          routeOverLinks(target, service, byteCount, () -> deliver(target, service, header, view));
      long byteNanos = sendNanosByHost.getOrDefault(peer.host(), sendNanosPerByte);
      sendEndNanos = Math.max(sendEndNanos, simulator.nanoTime()) + byteNanos * view.remaining();
      long queueNanos = sendEndNanos - simulator.nanoTime();
      if (random.nextDouble() >= lossProbability) {
        simulator.scheduleNanos(
            queueNanos + random.nextLong(minDelayNanos, maxDelayNanos + 1), arrival);
      }
      if (random.nextDouble() < duplicationProbability) {
        simulator.scheduleNanos(random.nextLong(minDelayNanos, 200 * maxDelayNanos + 1), arrival);
      }
    }

    /**
     * Returns an action that runs {@code delivery} once the message has passed the limited links.
     */
    private Runnable routeOverLinks(
        Peer target, Service service, long byteCount, Runnable delivery) {
      boolean isLocal = peer.host().equals(target.host());
      SharedLink uplink = isLocal ? null : uplinksByHost.get(peer.host());
      SharedLink downlink = isLocal ? null : downlinksByHost.get(target.host());
      var connection = new Connection(peer, target, service);
      LongConsumer onReceived = count -> receivedByteCounts.merge(target, count, Long::sum);
      LongConsumer onProgress =
          count -> {
            if (!isCut(peer.host(), target.host())) {
              byteCountsByConnection.merge(connection, count, Long::sum);
            }
          };
      Runnable download =
          () -> {
            if (downlink == null) {
              onReceived.accept(byteCount);
              delivery.run();
            } else {
              downlink.addTransfer(connection, byteCount, onReceived.andThen(onProgress), delivery);
            }
          };
      return uplink == null
          ? download
          : () -> uplink.addTransfer(connection, byteCount, onProgress, download);
    }

    @Override
    public void probeAddress(Peer target, Consumer<Boolean> onResult) {
      probeCount++;
      Endpoint endpoint = endpoints.get(new Address(target.host(), target.port()));
      boolean isListening =
          endpoint != null
              && endpoint.peer.equals(target)
              && endpoint.process.isAlive()
              && !isCut(peer.host(), target.host())
              && !isCut(target.host(), peer.host());
      process.execute(() -> onResult.accept(isListening));
    }

    private void deliver(Peer target, Service service, byte[] header, ByteBuffer payload) {
      Endpoint endpoint =
          outboundOnlyEndpoints.getOrDefault(
              target, endpoints.get(new Address(target.host(), target.port())));
      if (endpoint == null || isCut(peer.host(), target.host())) {
        return;
      }
      boolean addressed =
          target.incarnation() == Peer.ANY_INCARNATION || target.equals(endpoint.peer);
      if (addressed && endpoint.process.isAlive()) {
        ByteBuffer copy = ByteBuffer.allocate(payload.remaining()).order(ByteOrder.LITTLE_ENDIAN);
        copy.put(payload.duplicate()).flip();
        endpoint.process.execute(() -> endpoint.receive(peer, service, header.clone(), copy));
      } else if (!isCut(target.host(), peer.host())) {
        process.execute(() -> exitListener.accept(target));
      }
    }

    private void receive(Peer sender, Service service, byte[] header, ByteBuffer payload) {
      Receiver receiver = receivers.get(service);
      if (receiver != null) {
        receiver.onMessage(sender, header, payload);
      }
    }
  }
}
