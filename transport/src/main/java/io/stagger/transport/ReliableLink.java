package io.stagger.transport;

import io.stagger.transport.runtime.EventLoop;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.Queue;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Exactly-once, ordered messages with one peer over a {@link Network}, within a window of credit.
 *
 * <p>A timeout sends only a small probe, and data is sent again only when the reply shows a gap. A
 * slow or paused receiver therefore causes no retransmission.
 */
public final class ReliableLink {
  private static final long WINDOW_BYTES = 4 << 20;
  private static final Duration TICK_INTERVAL = Duration.ofMillis(100);
  private static final int FIRST_PROBE_TICK = 6;

  /** An acknowledgement that nobody waits for usually rides on the next round's message. */
  private static final int MAX_ACK_DELAY_TICKS = 4;

  private static final int PROBE_INTERVAL_TICKS = 7;
  private static final long SILENT_TICKS = Duration.ofSeconds(2).dividedBy(TICK_INTERVAL);
  private static final long UNREACHABLE_TICKS = Duration.ofSeconds(30).dividedBy(TICK_INTERVAL);
  private static final int ENVELOPE_BYTES = 1 + 2 * Long.BYTES + Integer.BYTES;

  private static final byte DATA = 0;
  private static final byte DATA_REQUESTING_ACK = 1;
  private static final byte ACK = 2;
  private static final byte PROBE = 3;
  private static final byte PROBE_REPLY = 4;

  private record Message(byte[] header, ByteBuffer payload, @Nullable Runnable onDelivered) {
    long getByteCount() {
      return (long) ENVELOPE_BYTES + header.length + payload.remaining();
    }
  }

  private static final Message EMPTY = new Message(new byte[0], ByteBuffer.allocate(0), null);

  private final EventLoop loop;
  private final byte[] prefix;
  private final BiConsumer<byte[], ByteBuffer> transmitter;
  private final BiConsumer<byte[], ByteBuffer> receiver;
  private final Queue<Message> unsent = new ArrayDeque<>();
  private final Queue<Message> inFlight = new ArrayDeque<>();
  private final Map<Long, Message> outOfOrder = new HashMap<>();
  private long inFlightBytes;
  private long acknowledgedCount;
  private long receivedCount;
  private int retransmissionCount;
  private int ticksWithoutProgress;
  private int ticksWithoutFrame;
  private int unansweredProbeCount;
  private Runnable probeTimeoutListener = () -> {};
  private boolean ackOwed;
  private int ackDelayTicks;
  private boolean tickScheduled;
  private boolean closed;

  /**
   * Creates one end of a link.
   *
   * @param prefix starts the header of every frame, so that the peer can find its end of the link
   * @param transmitter sends a frame's header and payload, unreliably
   * @param receiver gets each message's header and payload
   */
  public ReliableLink(
      EventLoop loop,
      byte[] prefix,
      BiConsumer<byte[], ByteBuffer> transmitter,
      BiConsumer<byte[], ByteBuffer> receiver) {
    this.loop = loop;
    this.prefix = prefix;
    this.transmitter = transmitter;
    this.receiver = receiver;
  }

  /** {@code listener} runs before each probe that follows one after which no frame has arrived. */
  public void setProbeTimeoutListener(Runnable listener) {
    probeTimeoutListener = listener;
  }

  /** Returns the number of probes that were sent since the peer's last frame. */
  public int getUnansweredProbeCount() {
    return unansweredProbeCount;
  }

  /** Sends a message. {@code onDelivered} runs once the peer has handled it or the link closes. */
  public void send(byte[] header, ByteBuffer payload, @Nullable Runnable onDelivered) {
    Message message = new Message(header, payload.slice(), onDelivered);
    Network.checkMessageLength(message.getByteCount() + prefix.length);
    if (closed) {
      notifyDelivery(message);
    } else {
      unsent.add(message);
      fillWindow();
    }
  }

  /** Handles a frame whose {@code header} is positioned after the prefix. */
  public void onFrame(ByteBuffer header, ByteBuffer payload) {
    if (closed || header.remaining() < ENVELOPE_BYTES) {
      return;
    }
    ticksWithoutFrame = 0;
    unansweredProbeCount = 0;
    byte type = header.get();
    long sequence = header.getLong();
    long peerReceivedCount = header.getLong();
    int generation = header.getInt();
    handleAcknowledgement(peerReceivedCount);
    switch (type) {
      case DATA, DATA_REQUESTING_ACK -> {
        receiveData(sequence, header, payload);
        if (ackOwed && (type == DATA_REQUESTING_ACK || receivedCount > sequence + 1)) {
          transmitFrame(ACK, 0, 0, EMPTY);
        }
      }
      case PROBE -> transmitFrame(PROBE_REPLY, sequence, generation, EMPTY);
      case PROBE_REPLY -> {
        // The generation keeps a burst of replies to old probes from each resending the window.
        if (generation == retransmissionCount && acknowledgedCount < sequence) {
          retransmitWindow();
        }
      }
      default -> {}
    }
    fillWindow();
  }

  /**
   * Acknowledges a probe that reaches {@link #onFrame} only later, so that the peer does not count
   * this end as unreachable. {@code header} is positioned after the prefix.
   */
  public void onDeferredFrame(ByteBuffer header) {
    if (!closed && header.remaining() >= ENVELOPE_BYTES && header.get() == PROBE) {
      // A probe reply would make the peer retransmit the deferred messages.
      transmitFrame(ACK, 0, 0, EMPTY);
    }
  }

  /** Like {@link #isPeerUnreachable}, but after 2 s, or longer under overload. */
  public boolean isPeerSilent() {
    return !closed
        && ticksWithoutFrame
            >= Math.min(SILENT_TICKS * loop.getOverloadFactor(), UNREACHABLE_TICKS);
  }

  /** Returns whether the peer has sent nothing for 30 s in which messages to it were in flight. */
  public boolean isPeerUnreachable() {
    return !closed && ticksWithoutFrame >= UNREACHABLE_TICKS;
  }

  /** Drops all messages and runs their delivery callbacks. */
  public void close() {
    closed = true;
    inFlight.forEach(this::notifyDelivery);
    unsent.forEach(this::notifyDelivery);
    inFlight.clear();
    unsent.clear();
    outOfOrder.clear();
  }

  private void receiveData(long sequence, ByteBuffer frameHeader, ByteBuffer payload) {
    if (sequence >= receivedCount) {
      byte[] header = new byte[frameHeader.remaining()];
      frameHeader.get(header);
      outOfOrder.put(sequence, new Message(header, payload, null));
    }
    for (Message next = outOfOrder.remove(receivedCount);
        next != null;
        next = outOfOrder.remove(receivedCount)) {
      receivedCount++;
      ackOwed = true;
      receiver.accept(next.header(), next.payload());
    }
  }

  private void handleAcknowledgement(long peerReceivedCount) {
    while (acknowledgedCount < peerReceivedCount && !inFlight.isEmpty()) {
      Message message = inFlight.remove();
      inFlightBytes -= message.getByteCount();
      acknowledgedCount++;
      ticksWithoutProgress = 0;
      notifyDelivery(message);
    }
  }

  private void notifyDelivery(Message message) {
    if (message.onDelivered() != null) {
      loop.execute(message.onDelivered());
    }
  }

  private void fillWindow() {
    while (!unsent.isEmpty() && inFlightBytes < WINDOW_BYTES) {
      Message message = unsent.remove();
      inFlightBytes += message.getByteCount();
      boolean urgent = message.onDelivered() != null || inFlightBytes > WINDOW_BYTES / 4;
      transmitFrame(urgent ? DATA_REQUESTING_ACK : DATA, getSentCount(), 0, message);
      inFlight.add(message);
    }
    scheduleTick();
  }

  private void retransmitWindow() {
    retransmissionCount++;
    ticksWithoutProgress = 0;
    long sequence = acknowledgedCount;
    for (Message message : inFlight) {
      transmitFrame(DATA_REQUESTING_ACK, sequence++, 0, message);
    }
  }

  private void scheduleTick() {
    if (!tickScheduled && (ackOwed || !inFlight.isEmpty())) {
      tickScheduled = true;
      int factor = loop.getOverloadFactor();
      loop.schedule(Duration.ofNanos(factor * TICK_INTERVAL.toNanos()), () -> onTick(factor));
    }
  }

  /** Overload delays acknowledgements and probes, but not {@link #isPeerUnreachable}. */
  private void onTick(int overloadFactor) {
    tickScheduled = false;
    ticksWithoutFrame += inFlight.isEmpty() ? 0 : overloadFactor;
    if (!inFlight.isEmpty() && ++ticksWithoutProgress % PROBE_INTERVAL_TICKS == FIRST_PROBE_TICK) {
      if (unansweredProbeCount++ > 0) {
        probeTimeoutListener.run();
      }
      transmitFrame(PROBE, getSentCount(), retransmissionCount, EMPTY);
    } else if (ackOwed && ++ackDelayTicks >= MAX_ACK_DELAY_TICKS) {
      transmitFrame(ACK, 0, 0, EMPTY);
    }
    scheduleTick();
  }

  private long getSentCount() {
    return acknowledgedCount + inFlight.size();
  }

  private void transmitFrame(byte type, long sequence, int generation, Message message) {
    ackOwed = false;
    ackDelayTicks = 0;
    ByteBuffer header =
        ByteBuffer.allocate(prefix.length + ENVELOPE_BYTES + message.header().length);
    header.put(prefix).put(type).putLong(sequence).putLong(receivedCount).putInt(generation);
    transmitter.accept(header.put(message.header()).array(), message.payload());
  }
}
