package io.stagger.worker.exact;

import io.stagger.api.exact.ExactRoundJob;
import io.stagger.worker.exact.member.StageServices;
import io.stagger.worker.exact.proto.ExactMessage;
import io.stagger.worker.exact.proto.Signal;
import io.stagger.worker.exact.proto.Snapshot;
import io.stagger.worker.exact.reduce.AllReduce;
import io.stagger.worker.exact.state.RoundState;
import io.stagger.worker.exact.state.RowCodec;
import io.stagger.worker.stage.PayloadFragments;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * Brings a member that missed a total up to date with the round state of a member that is ahead. A
 * total is missed after a long pause, or when a reducer fails after replying to only some members.
 */
final class SnapshotExchange<M> {
  private static final int TIMEOUTS_PER_RETRY = 3;

  private record EncodedSnapshot(Snapshot header, ByteBuffer payload) {}

  private final StageServices services;
  private final Consumer<RoundState<M>> onNewerState;
  private RoundState<M> state;
  private int newestRound;
  private int newestMember;
  private int waitTicks;
  private int retryTicks;

  SnapshotExchange(
      StageServices services, RoundState<M> firstState, Consumer<RoundState<M>> onNewerState) {
    this.services = services;
    this.state = firstState;
    this.onNewerState = onNewerState;
  }

  void startRound(RoundState<M> next) {
    state = next;
    waitTicks = 0;
    retryTicks = 0;
  }

  void recordPeerRound(int member, int round) {
    if (round >= newestRound || !services.monitor().isResponsive(newestMember)) {
      newestRound = round;
      newestMember = member;
    }
  }

  /** Called on each tick during which this member waits for a total. */
  void onWaitTick() {
    if (newestRound <= state.round()) {
      // The only members that are ahead may be ones with which this member exchanges nothing.
      if (++retryTicks % (TIMEOUTS_PER_RETRY * services.monitor().getTimeoutTicks()) == 0) {
        int memberCount = services.context().getAssignment().getMembersCount();
        services.monitor().probeIfSilent(services.context().getRandom().nextInt(memberCount));
      }
      return;
    }
    services.monitor().probeIfSilent(newestMember);
    int timeoutTicks = services.monitor().getTimeoutTicks();
    boolean mayGetTotal = newestRound - state.round() <= AllReduce.RETAINED_ROUND_COUNT;
    if (++waitTicks > (mayGetTotal ? timeoutTicks : 0)) {
      waitTicks = -TIMEOUTS_PER_RETRY * timeoutTicks;
      services
          .messenger()
          .send(
              newestMember,
              ExactMessage.newBuilder().setSnapshotRequest(Signal.getDefaultInstance()));
    }
  }

  void onRequest(int member, int memberRound) {
    RoundState<M> current = state;
    if (memberRound < current.round()) {
      services
          .tasks()
          .runUrgent(
              "encode snapshot",
              () -> encodeSnapshot(current),
              snapshot ->
                  services
                      .messenger()
                      .send(
                          member,
                          ExactMessage.newBuilder().setSnapshot(snapshot.header()),
                          snapshot.payload()));
    }
  }

  void onSnapshot(Snapshot header, ByteBuffer payload) {
    ExactRoundJob<M> job = state.job();
    if (header.getRound() > state.round()) {
      services
          .tasks()
          .runUrgent(
              "decode snapshot", () -> decodeSnapshot(job, header, payload.slice()), onNewerState);
    }
  }

  private static <M> EncodedSnapshot encodeSnapshot(RoundState<M> state) {
    List<ByteBuffer> sections = new ArrayList<>();
    sections.add(state.job().encodeModel(state.model()));
    Snapshot.Builder header =
        Snapshot.newBuilder()
            .setRound(state.round())
            .setModelBytes(sections.getLast().remaining())
            .addAllAvoidedMembers(state.avoidedMembers());
    M previousModel = state.previousModel();
    if (previousModel != null) {
      sections.add(state.job().encodeModel(previousModel));
      header.setPreviousModelBytes(sections.getLast().remaining());
    }
    sections.add(RowCodec.encodeRows(state.previousSums(), state.previousSums().listKeys()));
    return new EncodedSnapshot(header.build(), PayloadFragments.concatenateBuffers(sections));
  }

  private static <M> RoundState<M> decodeSnapshot(
      ExactRoundJob<M> job, Snapshot header, ByteBuffer payload) {
    int sumsOffset = header.getModelBytes() + header.getPreviousModelBytes();
    M previousModel =
        header.hasPreviousModelBytes()
            ? job.decodeModel(payload.slice(header.getModelBytes(), header.getPreviousModelBytes()))
            : null;
    return new RoundState<>(
        job,
        header.getRound(),
        job.decodeModel(payload.slice(0, header.getModelBytes())),
        previousModel,
        RowCodec.decodeSum(List.of(payload.slice(sumsOffset, payload.limit() - sumsOffset))),
        header.getAvoidedMembersList());
  }
}
