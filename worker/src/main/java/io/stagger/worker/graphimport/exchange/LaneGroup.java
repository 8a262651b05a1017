package io.stagger.worker.graphimport.exchange;

import io.stagger.transport.proto.JobSpec;
import io.stagger.transport.proto.WorkerInfo;
import io.stagger.worker.graphimport.proto.ExchangeHeader;
import io.stagger.worker.runtime.Messenger;
import io.stagger.worker.runtime.TaskExecutor;
import io.stagger.worker.runtime.Topology;
import io.stagger.worker.runtime.proto.Envelope;
import io.stagger.worker.stage.StageContext;
import io.stagger.worker.stage.TuningSwitches;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The lanes of one member, and the numbering of all members' lanes. Confined to the event loop. */
public final class LaneGroup {
  private final BitSet connectedMembers = new BitSet();
  private final int memberIndex;
  private final Grid grid;
  private final LinkScheduler scheduler;
  private final List<Lane> localLanes = new ArrayList<>();
  private final Map<Integer, Exchange> exchanges = new HashMap<>();

  /** The first lane of each member, followed by the lane count. */
  private final int[] firstLanes;

  private final boolean reassignsWork;
  private double[] memberSpeeds;

  public LaneGroup(
      StageContext context, Topology topology, Messenger messenger, TaskExecutor executor) {
    List<WorkerInfo> members = context.getAssignment().getMembersList();
    int memberCount = members.size();
    memberIndex = context.getMemberIndex();
    scheduler = new LinkScheduler(messenger.getChannel(Envelope.Channel.SHUFFLE));
    JobSpec spec = context.getAssignment().getSpec();
    reassignsWork = TuningSwitches.allowsReassignment(spec);
    memberSpeeds = new double[memberCount];
    Arrays.fill(memberSpeeds, 1);
    grid = new Grid(topology);
    firstLanes = new int[memberCount + 1];
    for (int member = 0; member < memberCount; member++) {
      firstLanes[member + 1] = firstLanes[member] + members.get(member).getThreadCount();
    }
    int endLane = firstLanes[memberIndex + 1];
    for (int from = firstLanes[memberIndex]; from < endLane; from += SiblingGroup.MAX_LANE_COUNT) {
      int to = Math.min(endLane, from + SiblingGroup.MAX_LANE_COUNT);
      SiblingGroup siblings = new SiblingGroup(from, to - from);
      for (int lane = from; lane < to; lane++) {
        localLanes.add(new Lane(context, executor, this, siblings, lane));
      }
    }
    messenger.setReceiver(
        Envelope.Channel.SHUFFLE,
        ExchangeHeader.parser(),
        (_, header, payload) -> onMessage(header, payload));
  }

  private void onMessage(ExchangeHeader header, ByteBuffer payload) {
    getExchange(header.getExchange(), header.getGather())
        .receiveMessage(header, payload.slice().order(ByteOrder.LITTLE_ENDIAN));
  }

  public List<Lane> getLocalLanes() {
    return localLanes;
  }

  public int getMemberIndex() {
    return memberIndex;
  }

  public int getMemberCount() {
    return firstLanes.length - 1;
  }

  public int getLaneCount() {
    return firstLanes[getMemberCount()];
  }

  public int getFirstLane(int member) {
    return firstLanes[member];
  }

  public int getMember(int lane) {
    int index = Arrays.binarySearch(firstLanes, lane);
    return index >= 0 ? index : -index - 2;
  }

  /** Returns the share of work that {@code lane} should get, relative to a healthy lane. */
  public double getLaneSpeed(int lane) {
    return memberSpeeds[getMember(lane)];
  }

  void updateSpeeds(List<Packet> measurements) {
    if (reassignsWork) {
      memberSpeeds = MemberSpeeds.estimateSpeeds(this, measurements);
    }
  }

  /** Returns the members to which a direct link was opened. */
  BitSet getConnectedMembers() {
    return connectedMembers;
  }

  Grid getGrid() {
    return grid;
  }

  LinkScheduler getScheduler() {
    return scheduler;
  }

  Exchange getExchange(int number, boolean isGather) {
    return exchanges.computeIfAbsent(number, _ -> new Exchange(this, number, isGather));
  }

  void removeExchange(int number) {
    exchanges.remove(number);
  }
}
