package io.stagger.worker.exact;

import io.stagger.transport.Network;
import io.stagger.worker.exact.proto.ExactMessage;
import io.stagger.worker.exact.proto.Signal;
import io.stagger.worker.stage.StageContext;
import java.nio.ByteBuffer;

/** Sends messages that carry this member's placement epoch and round. */
final class Messenger {
  /** Leaves the rest of a network message for the header. */
  private static final int MAX_PAYLOAD_BYTES = Network.MAX_MESSAGE_BYTES / 2;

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
    context.send(member, buildHeader(message), sendLeadingFragments(member, payload));
  }

  void send(int member, ExactMessage.Builder message, ByteBuffer payload, Runnable onDelivered) {
    context.send(member, buildHeader(message), sendLeadingFragments(member, payload), onDelivered);
  }

  /** Sends prefixes of {@code payload} until the rest fits in one message, and returns the rest. */
  private ByteBuffer sendLeadingFragments(int member, ByteBuffer payload) {
    ByteBuffer rest = payload.duplicate();
    while (rest.remaining() > MAX_PAYLOAD_BYTES) {
      context.send(
          member,
          buildHeader(ExactMessage.newBuilder().setFragment(Signal.getDefaultInstance())),
          rest.slice(rest.position(), MAX_PAYLOAD_BYTES));
      rest.position(rest.position() + MAX_PAYLOAD_BYTES);
    }
    return rest;
  }

  private ExactMessage buildHeader(ExactMessage.Builder message) {
    return message.setEpoch(context.getPlacement().getEpoch()).setSenderRound(round).build();
  }
}
