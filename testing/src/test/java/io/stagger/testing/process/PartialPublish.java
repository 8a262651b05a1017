package io.stagger.testing.process;

import com.sun.jdi.IntegerValue;
import com.sun.jdi.Value;
import io.stagger.cli.launcher.Node;
import io.stagger.testing.process.WorkerDebugger.Call;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Kills member 0 after members 1 to 5 have each started a task after receiving its output, which
 * the other members never get. To hold that state until the kill, its later calls that send to
 * those members return without effect.
 */
final class PartialPublish implements WorkerDebugger.Condition {
  static final int WORKER_COUNT = 8;

  private static final int LAST_FED_MEMBER = 5;

  /** The ordinal of the first lost payload on a link. Earlier ones include the stage's set-up. */
  private static final int FIRST_LOST_PAYLOAD = 6;

  private final ProcessCluster cluster;
  private final int[] sentCounts = new int[WORKER_COUNT];
  private final int[] receivedCounts = new int[WORKER_COUNT];
  private final int[] receivedCountsAtTaskStart = new int[WORKER_COUNT];
  private final BitSet unfedMembers = new BitSet();
  private int[] sentCountsAtFirstLoss;
  private Node victim;

  PartialPublish(ProcessCluster cluster) {
    this.cluster = cluster;
  }

  @Override
  public boolean isMet(Call call) throws Exception {
    if (!call.isInIteration()) {
      return false;
    }
    int member = Call.readIntField(call.attempt(), "memberIndex");
    if (call.methodName().equals("compute")) {
      receivedCountsAtTaskStart[member] = receivedCounts[member];
    } else if (call.methodName().equals("send") && member == 0) {
      handleSend(call);
    } else if (call.methodName().equals("deliver") && getPeer(call) == 0 && hasPayload(call)) {
      receivedCounts[member]++;
    }
    boolean isPartlyFed =
        !unfedMembers.isEmpty()
            && IntStream.rangeClosed(1, LAST_FED_MEMBER)
                .allMatch(fed ->
                    receivedCountsAtTaskStart[fed]
                        >= Math.max(FIRST_LOST_PAYLOAD, sentCountsAtFirstLoss[fed]));
    if (isPartlyFed) {
      cluster.killNodes(List.of(victim));
    }
    return isPartlyFed;
  }

  private void handleSend(Call call) throws Exception {
    victim = call.worker();
    int receiver = getPeer(call);
    sentCounts[receiver] += hasPayload(call) ? 1 : 0;
    if (receiver > LAST_FED_MEMBER && sentCounts[receiver] >= FIRST_LOST_PAYLOAD) {
      if (unfedMembers.isEmpty()) {
        sentCountsAtFirstLoss = sentCounts.clone();
      }
      unfedMembers.set(receiver);
      call.thread().forceEarlyReturn(call.thread().virtualMachine().mirrorOfVoid());
    }
  }

  private static int getPeer(Call call) {
    return ((IntegerValue) call.arguments().getFirst()).value();
  }

  private static boolean hasPayload(Call call) {
    Value payload = call.arguments().get(2);
    return Call.readIntField(payload, "limit") > Call.readIntField(payload, "position");
  }
}
