package io.stagger.worker.exact.reduce;

import io.stagger.worker.exact.member.StageServices;
import io.stagger.worker.exact.proto.ExactMessage;
import io.stagger.worker.exact.proto.Total;
import io.stagger.worker.exact.state.TotalSums;
import io.stagger.worker.stage.PayloadFragments;
import java.nio.ByteBuffer;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * Sends one role's total to the members that sent it a partial. A paused member sends none, so no
 * totals queue up for it.
 */
final class TotalPublisher {
  private record Reply(Total header, ByteBuffer payload) {}

  private final StageServices services;
  private final int round;
  private final int role;
  private final BitSet subscribers = new BitSet();
  private @Nullable Reply reply;

  TotalPublisher(StageServices services, int round, int role) {
    this.services = services;
    this.round = round;
    this.role = role;
  }

  boolean hasSubscriber(int member) {
    return subscribers.get(member);
  }

  void addSubscriber(int member) {
    if (!subscribers.get(member)) {
      subscribers.set(member);
      sendReply(member);
    }
  }

  void publishTotal(TotalSums total) {
    Total header =
        Total.newBuilder()
            .setRound(round)
            .setRole(role)
            .setProvisional(total.isProvisional())
            .addAllAvoidedMembers(total.avoidedMembers())
            .build();
    reply = new Reply(header, PayloadFragments.concatenateBuffers(total.shards()));
    // Publishers start at different subscribers, so that they do not all load one link at a time.
    int self = services.context().getMemberIndex();
    subscribers.stream().filter(member -> member > self).forEach(this::sendReply);
    subscribers.stream().filter(member -> member <= self).forEach(this::sendReply);
  }

  private void sendReply(int member) {
    if (reply != null) {
      ExactMessage.Builder message = ExactMessage.newBuilder().setTotal(reply.header());
      services.messenger().send(member, message, reply.payload());
    }
  }
}
