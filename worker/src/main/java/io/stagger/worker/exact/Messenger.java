package io.stagger.worker.exact;

import io.stagger.worker.exact.proto.ExactMessage;
import io.stagger.worker.stage.StageContext;
import java.nio.ByteBuffer;

/** Sends messages that carry this member's placement epoch and round. */
final class Messenger {
  private final StageContext context;
  private int round;

  Messenger(StageContext context) {
    this.context = context;
  }

  void setRound(int round) {
    this.round = round;
  }

  void send(int member, ExactMessage.Builder message) {
    context.send(member, buildHeader(message));
  }

  void send(int member, ExactMessage.Builder message, ByteBuffer payload) {
    context.send(member, buildHeader(message), payload.duplicate());
  }

  void send(int member, ExactMessage.Builder message, ByteBuffer payload, Runnable onDelivered) {
    context.send(member, buildHeader(message), payload.duplicate(), onDelivered);
  }

  private ExactMessage buildHeader(ExactMessage.Builder message) {
    return message.setEpoch(context.getPlacement().getEpoch()).setSenderRound(round).build();
  }
}
