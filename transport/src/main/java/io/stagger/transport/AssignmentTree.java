package io.stagger.transport;

import io.stagger.transport.proto.AssignmentDelivery;
import io.stagger.transport.proto.LeaderMessage;
import io.stagger.transport.proto.WorkerInfo;
import java.nio.ByteBuffer;
import java.util.List;

/**
 * Distributes a stage assignment. It grows with the number of partitions, so a large one travels
 * down a tree of members and no node sends more than a few copies.
 */
public final class AssignmentTree {
  private static final int MIN_FAN_OUT = 4;
  private static final int BYTES_PER_SENDER = 1 << 20;

  private AssignmentTree() {}

  /** Sends the encoded {@code assignment} to {@code members}. */
  public static void distribute(Network network, List<WorkerInfo> members, ByteBuffer assignment) {
    int fanOut = Math.max(MIN_FAN_OUT, BYTES_PER_SENDER / assignment.remaining());
    int subtreeSize = Math.ceilDiv(members.size(), fanOut);
    for (int root = 0; root < members.size(); root += subtreeSize) {
      AssignmentDelivery.Builder delivery = AssignmentDelivery.newBuilder();
      for (WorkerInfo member :
          members.subList(root + 1, Math.min(members.size(), root + subtreeSize))) {
        delivery.addDescendants(
            WorkerInfo.newBuilder()
                .setHost(member.getHost())
                .setPort(member.getPort())
                .setIncarnation(member.getIncarnation()));
      }
      byte[] header = LeaderMessage.newBuilder().setAssignment(delivery).build().toByteArray();
      network.send(Peer.of(members.get(root)), Service.CONTROL, header, assignment);
    }
  }
}
