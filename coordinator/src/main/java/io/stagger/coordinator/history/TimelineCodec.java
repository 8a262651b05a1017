package io.stagger.coordinator.history;

import com.google.protobuf.ByteString;
import io.stagger.coordinator.proto.JobTimeline;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.zip.Deflater;
import java.util.zip.DeflaterOutputStream;
import java.util.zip.InflaterInputStream;

/** The stored form of a timeline: its message, compressed with zlib. */
final class TimelineCodec {
  private TimelineCodec() {}

  static ByteString encodeTimeline(JobTimeline timeline) {
    ByteString.Output encoded = ByteString.newOutput();
    try (var deflater = new Deflater(Deflater.BEST_SPEED);
        var output = new DeflaterOutputStream(encoded, deflater)) {
      timeline.writeTo(output);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return encoded.toByteString();
  }

  static JobTimeline decodeTimeline(ByteString encoded) {
    try (var input = new InflaterInputStream(encoded.newInput())) {
      return JobTimeline.parseFrom(input);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
