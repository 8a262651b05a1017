package io.stagger.transport.netty;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.CorruptedFrameException;
import io.stagger.transport.Network;
import io.stagger.transport.netty.FrameReader.Frame;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import net.jqwik.api.constraints.Size;

class FrameReaderTest {
  @Property(seed = "1", tries = 300)
  void framesSurviveAnySegmentation(
      @ForAll @Size(max = 12) List<byte[]> parts,
      @ForAll @IntRange(min = FrameReader.PREFIX_BYTES, max = 99) int writeLength,
      @ForAll @IntRange(min = 1, max = 99) int readLength) {
    ByteBuf stream = Unpooled.buffer();
    List<Frame> expected = new ArrayList<>();
    for (int i = 1; i < parts.size(); i++) {
      ByteBuffer payload = ByteBuffer.wrap(parts.get(i));
      expected.add(new Frame(ByteBuffer.wrap(parts.get(i - 1)), payload));
      var frame = new OutgoingFrame(1, parts.get(i - 1), payload);
      for (boolean complete = false; !complete; ) {
        ByteBuf piece = Unpooled.buffer(writeLength);
        complete = frame.writeTo(piece);
        stream.writeBytes(piece);
      }
    }
    var reader = new FrameReader();
    List<Frame> actual = new ArrayList<>();
    while (stream.isReadable()) {
      ByteBuf input = stream.readSlice(Math.min(readLength, stream.readableBytes()));
      for (Frame frame = reader.readFrame(input); frame != null; frame = reader.readFrame(input)) {
        actual.add(frame);
      }
    }
    assertThat(actual).isEqualTo(expected);
  }

  @Property(seed = "2", tries = 1000)
  void arbitraryBytesGiveAFrameARejectionOrAWait(
      @ForAll int headerLength, @ForAll int payloadLength, @ForAll byte[] body) {
    ByteBuf input = Unpooled.buffer().writeInt(headerLength).writeInt(payloadLength);
    input.writeBytes(body);
    long length = (long) headerLength + payloadLength;
    var reader = new FrameReader();
    if (headerLength < 0 || payloadLength < 0 || length > Network.MAX_MESSAGE_BYTES) {
      assertThatThrownBy(() -> reader.readFrame(input)).isInstanceOf(CorruptedFrameException.class);
    } else {
      assertThat(reader.readFrame(input) != null).isEqualTo(length <= body.length);
      assertThat(input.readableBytes()).isEqualTo(Math.max(0, body.length - length));
    }
  }
}
