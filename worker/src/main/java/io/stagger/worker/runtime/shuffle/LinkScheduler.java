package io.stagger.worker.runtime.shuffle;

import com.google.protobuf.ByteString;
import io.stagger.worker.runtime.Channel;
import io.stagger.worker.runtime.Messenger;
import io.stagger.worker.runtime.proto.ExchangeHeader;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;

/** Packs fragments into messages and sends them round-robin, within windows of bytes in flight. */
final class LinkScheduler {
  /** A longer packet is divided, and its receiver copies it again. */
  static final int MAX_FRAGMENT_BYTES = 1 << 20;

  private static final int MESSAGE_BYTES = 256 << 10;
  private static final int LINK_WINDOW_BYTES = 2 << 20;
  private static final int WORKER_WINDOW_BYTES = 8 << 20;

  /**
   * A link's last message up to this size is outside the windows, and needs no acknowledgement of
   * its own.
   */
  private static final int SMALL_MESSAGE_BYTES = 32 << 10;

  private final Channel<ExchangeHeader> channel;
  private final Queue<Link> readyLinks = new ArrayDeque<>();
  private final Queue<CompletableFuture<Void>> capacityWaiters = new ArrayDeque<>();
  private long workerBytesInFlight;

  LinkScheduler(Channel<ExchangeHeader> channel) {
    this.channel = channel;
  }

  /** Returns a future that completes when no full message waits for a window. */
  CompletableFuture<Void> awaitCapacity() {
    CompletableFuture<Void> waiter = new CompletableFuture<>();
    capacityWaiters.add(waiter);
    sendMessages();
    return waiter;
  }

  private void sendMessages() {
    int blockedCount = 0;
    while (blockedCount < readyLinks.size() && workerBytesInFlight < WORKER_WINDOW_BYTES) {
      Link link = readyLinks.remove();
      if (link.bytesInFlight < LINK_WINDOW_BYTES) {
        link.sendMessage();
        blockedCount = 0;
      } else {
        blockedCount++;
      }
      if (link.ready) {
        readyLinks.add(link);
      }
    }
    while (readyLinks.isEmpty() && !capacityWaiters.isEmpty()) {
      capacityWaiters.remove().complete(null);
    }
  }

  /** The fragments of one exchange and hop that go to one other worker. */
  final class Link implements FragmentSink {
    private final int worker;
    private final ExchangeHeader header;
    private final Queue<Fragment> fragments = new ArrayDeque<>();
    private long queuedBytes;
    private long bytesInFlight;
    private boolean closed;
    private boolean ready;

    Link(int worker, ExchangeHeader header) {
      this.worker = worker;
      this.header = header;
    }

    @Override
    public void addFragment(Fragment fragment) {
      fragments.add(fragment);
      queuedBytes += fragment.getEncodedLength();
      if (queuedBytes >= MESSAGE_BYTES) {
        markReady();
      }
    }

    @Override
    public void close() {
      closed = true;
      markReady();
    }

    private void markReady() {
      if (!ready) {
        ready = true;
        readyLinks.add(this);
        sendMessages();
      }
    }

    private void sendMessage() {
      List<Fragment> batch = new ArrayList<>();
      int length = 0;
      while (length < MESSAGE_BYTES && !fragments.isEmpty()) {
        batch.add(fragments.remove());
        length += batch.getLast().getEncodedLength();
      }
      ByteBuffer headers = ByteBuffer.allocate(Fragment.HEADER_BYTES * batch.size());
      batch.forEach(fragment -> fragment.writeHeader(headers));
      // A message of one fragment is not copied.
      ByteBuffer payload =
          Messenger.concatenateBuffers(batch.stream().map(Fragment::content).toList());
      queuedBytes -= length;

      boolean last = closed && fragments.isEmpty();
      ready = closed ? !last : queuedBytes >= MESSAGE_BYTES;
      ExchangeHeader message =
          header.toBuilder()
              .setLast(last)
              .setFragments(ByteString.copyFrom(headers.flip()))
              .build();
      if (length <= SMALL_MESSAGE_BYTES) {
        channel.send(worker, message, payload);
        return;
      }
      int byteCount = length;
      addBytesInFlight(byteCount);
      channel.send(
          worker,
          message,
          payload,
          () -> {
            addBytesInFlight(-byteCount);
            sendMessages();
          });
    }

    private void addBytesInFlight(int byteCount) {
      bytesInFlight += byteCount;
      workerBytesInFlight += byteCount;
    }
  }
}
