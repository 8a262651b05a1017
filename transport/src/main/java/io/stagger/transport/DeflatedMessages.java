package io.stagger.transport;

import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.zip.Deflater;
import java.util.zip.DeflaterOutputStream;
import java.util.zip.InflaterInputStream;

/** Compresses messages that grow with the cluster and go to every worker. */
public final class DeflatedMessages {
  private DeflatedMessages() {}

  public static ByteBuffer encodeMessage(MessageLite message) {
    var bytes = new ByteArrayOutputStream();
    try (var deflater = new Deflater(Deflater.BEST_SPEED);
        var output = new DeflaterOutputStream(bytes, deflater)) {
      message.writeTo(output);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return ByteBuffer.wrap(bytes.toByteArray());
  }

  public static <T> T decodeMessage(ByteBuffer encoded, Parser<T> parser) throws IOException {
    try (var input = new InflaterInputStream(ByteString.copyFrom(encoded.duplicate()).newInput())) {
      return parser.parseFrom(input.readAllBytes());
    }
  }
}
