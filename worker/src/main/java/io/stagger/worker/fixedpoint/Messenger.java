package io.stagger.worker.fixedpoint;

import io.stagger.worker.fixedpoint.proto.Envelope;
import io.stagger.worker.fixedpoint.proto.Report;
import io.stagger.worker.stage.PayloadFragments;
import io.stagger.worker.stage.StageContext;
import java.nio.ByteBuffer;

/** Sends the messages of a member, and counts the bytes of its streams. */
final class Messenger {
  private final StageContext context;
  private final PayloadFragments fragments;
  private long exchangeBytes;
  private long certificateBytes;

  Messenger(StageContext context, PayloadFragments fragments) {
    this.context = context;
    this.fragments = fragments;
  }

  void send(int receiver, Envelope.Builder envelope) {
    context.send(receiver, envelope.build());
  }

  void send(int receiver, Envelope.Builder envelope, ByteBuffer payload) {
    Envelope header = envelope.build();
    if (header.hasVersion() && receiver != context.getMemberIndex()) {
      long byteCount = (long) header.getSerializedSize() + payload.remaining();
      if (header.getVersion().getFrozen()) {
        certificateBytes += byteCount;
      } else {
        exchangeBytes += byteCount;
      }
    }
    fragments.sendMessage(receiver, header, payload);
  }

  /** Adds the bytes that this member's streams have sent to {@code report}. */
  Report.Builder addTraffic(Report.Builder report) {
    return report.setExchangeBytes(exchangeBytes).setCertificateBytes(certificateBytes);
  }
}
