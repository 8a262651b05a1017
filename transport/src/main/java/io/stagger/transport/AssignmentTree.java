package io.stagger.transport;

import io.stagger.transport.proto.AssignmentDelivery;
import io.stagger.transport.proto.LeaderMessage;
import io.stagger.transport.proto.WorkerInfo;
import java.nio.ByteBuffer;
import java.util.List;

/**
 * Distributes a stage assignment. It grows with the number of partitions, so the leader sends a
 * large one to sqrt(N) workers, which forward it. The tree depends only on the workers, so its
 * connections can stay open.
 */
public final class AssignmentTree {
  /** Sending this much takes about as long as a second hop. */
  private static final int MAX_DIRECT_BYTES = 1 << 20;

  private AssignmentTree() {}

  /** Sends the encoded {@code assignment} from the leader to {@code workers}. */
  public static void distribute(Network network, List<WorkerInfo> workers, ByteBuffer assignment) {
    boolean isDirect = (long) workers.size() * assignment.remaining() <= MAX_DIRECT_BYTES;
    for (int worker = 0; worker < workers.size(); ) {
      List<WorkerInfo> children = isDirect ? List.of() : listChildren(workers, worker);
      sendAssignment(network, workers.get(worker), children, assignment);
      worker += 1 + children.size();
    }
  }

  /** Sends the encoded {@code assignment} from the receiver of {@code delivery} to its children. */
  public static void forward(Network network, AssignmentDelivery delivery, ByteBuffer assignment) {
    for (WorkerInfo child : delivery.getDescendantsList()) {
      sendAssignment(network, child, List.of(), assignment);
    }
  }

  /** Lists the workers to which the one at index {@code worker} forwards a large assignment. */
  public static List<WorkerInfo> listChildren(List<WorkerInfo> workers, int worker) {
    int subtreeSize = (int) Math.ceil(Math.sqrt(workers.size()));
    return worker % subtreeSize == 0
        ? workers.subList(worker + 1, Math.min(workers.size(), worker + subtreeSize))
        : List.of();
  }

  private static void sendAssignment(
      Network network, WorkerInfo target, List<WorkerInfo> children, ByteBuffer assignment) {
    AssignmentDelivery.Builder delivery = AssignmentDelivery.newBuilder();
    for (WorkerInfo child : children) {
      delivery.addDescendants(Peer.of(child).toWorkerInfo());
    }
    byte[] header = LeaderMessage.newBuilder().setAssignment(delivery).build().toByteArray();
    network.send(Peer.of(target), Service.CONTROL, header, assignment);
  }
}
