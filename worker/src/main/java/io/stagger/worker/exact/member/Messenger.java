package io.stagger.worker.exact.member;

import io.stagger.worker.exact.proto.ExactMessage;
import io.stagger.worker.stage.PayloadFragments;
import io.stagger.worker.stage.StageContext;
import java.nio.ByteBuffer;

/** Sends messages that carry this member's placement epoch and round. */
public final class Messenger {
  private final StageContext context;
  private final PayloadFragments fragments;
  private int round;

  Messenger(StageContext context, PayloadFragments fragments) {
    this.context = context;
    this.fragments = fragments;
  }

  public void setRound(int round) {
    this.round = round;
  }

  public void send(int member, ExactMessage.Builder message) {
    context.send(member, buildHeader(message));
  }

  public void send(int member, ExactMessage.Builder message, ByteBuffer payload) {
    fragments.sendMessage(member, buildHeader(message), payload);
  }

  private ExactMessage buildHeader(ExactMessage.Builder message) {
    return message.setEpoch(context.getPlacement().getEpoch()).setSenderRound(round).build();
  }
}
