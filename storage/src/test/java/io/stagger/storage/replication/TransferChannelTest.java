package io.stagger.storage.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.stagger.storage.proto.StorageMessage.Kind;
import io.stagger.transport.Network;
import io.stagger.transport.Peer;
import io.stagger.transport.proto.BlockRef;
import java.lang.foreign.Arena;
import java.lang.reflect.Proxy;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class TransferChannelTest {
  @Test
  void aChunkBehindALongQueueOccupiesNoHeap() {
    assertThat(sendChunk(0).isDirect()).isFalse();
    assertThat(sendChunk(Runtime.getRuntime().maxMemory() / 2).isDirect()).isTrue();
  }

  /** Returns the payload of a native chunk of zeros, which packing shrinks. */
  private static ByteBuffer sendChunk(long queuedBytes) {
    List<ByteBuffer> payloads = new ArrayList<>();
    var network =
        (Network)
            Proxy.newProxyInstance(
                Network.class.getClassLoader(),
                new Class<?>[] {Network.class},
                (_, method, arguments) ->
                    switch (method.getName()) {
                      case "getLocalPeer" -> new Peer("holder", 1, 1);
                      case "getQueuedBytes" -> queuedBytes;
                      default -> payloads.add((ByteBuffer) arguments[3]);
                    });
    new TransferChannel(network, new Peer("reader", 1, 2), 1, /* isClient= */ false)
        .sendContent(
            Kind.CHUNK,
            BlockRef.getDefaultInstance(),
            Arena.ofAuto().allocate(TransferChannel.CHUNK_BYTES),
            0);
    return payloads.getFirst();
  }
}
