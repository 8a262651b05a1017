package io.stagger.worker.stage;

import com.google.protobuf.MessageLite;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Carries a payload of up to 2 GiB as several messages. The leading fragments have a header of
 * their own, and the last one has the header of the message.
 */
public final class PayloadFragments {
  private final StageContext context;
  private final MessageLite fragmentHeader;
  private final int maxFragmentBytes;
  private final Map<Integer, List<ByteBuffer>> fragmentsBySender = new HashMap<>();

  public PayloadFragments(StageContext context, MessageLite fragmentHeader, int maxFragmentBytes) {
    this.context = context;
    this.fragmentHeader = fragmentHeader;
    this.maxFragmentBytes = maxFragmentBytes;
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

  public void sendMessage(int member, MessageLite header, ByteBuffer payload) {
    int start = payload.position();
    for (; payload.limit() - start > maxFragmentBytes; start += maxFragmentBytes) {
      context.send(member, fragmentHeader, payload.slice(start, maxFragmentBytes));
    }
    context.send(member, header, payload.slice(start, payload.limit() - start));
  }

  /** Stores the payload of a message that has the fragment header. */
  public void addFragment(int sender, ByteBuffer fragment) {
    fragmentsBySender.computeIfAbsent(sender, _ -> new ArrayList<>()).add(fragment);
  }

  /** Returns the whole payload that {@code lastFragment} from {@code sender} completes. */
  public ByteBuffer assemblePayload(int sender, ByteBuffer lastFragment) {
    List<ByteBuffer> fragments = fragmentsBySender.remove(sender);
    if (fragments == null) {
      return lastFragment;
    }
    fragments.add(lastFragment);
    return concatenateBuffers(fragments);
  }
}
