package io.stagger.worker.fixedpoint.exchange;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stagger.api.graph.ColumnWriter;
import io.stagger.worker.fixedpoint.proto.Section;
import io.stagger.worker.fixedpoint.proto.Versions;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import org.junit.jupiter.api.Test;

class InboxTest {
  @Test
  void rejectsLosslessVersionThatOmitsValueWhichReceiverLacks() {
    double[] values = {1, 2};
    ByteBuffer payload = ByteBuffer.allocate(100).order(ByteOrder.LITTLE_ENDIAN);
    payload.put(new ColumnWriter().writeInts(new int[] {0, 1}).toBuffer());
    Section section =
        Section.newBuilder()
            .setTargetBytes(payload.position())
            .setChecksum(VersionCodec.computeChecksum(values, 2))
            .build();
    VersionCodec.encodeVersion(values, new double[] {1, 0}, 0, payload);
    Inbox inbox = new Inbox(null);
    inbox.addVersion(
        0, new Inbox.Version(3, section, payload.flip(), Versions.getDefaultInstance()));
    assertThatThrownBy(inbox.takeVersions(0)::run)
        .hasMessageContaining("from worker 3 to node 0 has a wrong checksum");
  }
}
