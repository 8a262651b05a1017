package io.stagger.worker.exact.member;

import io.stagger.transport.proto.StageAssignment;
import io.stagger.worker.stage.PayloadFragments;
import io.stagger.worker.stage.StageContext;

/** The collaborators that all state machines of one member share. */
public record StageServices(
    StageContext context,
    ExactRoundOptions options,
    SliceLayout layout,
    Messenger messenger,
    TaskRunner tasks,
    PeerMonitor monitor,
    RoleRouter router) {
  public static StageServices create(
      StageContext context, PayloadFragments fragments, long pointCount) {
    ExactRoundOptions options = ExactRoundOptions.parse(context.getAssignment());
    Messenger messenger = new Messenger(context, fragments);
    PeerMonitor monitor = new PeerMonitor(context, messenger);
    return new StageServices(
        context,
        options,
        SliceLayout.choose(context.getAssignment(), pointCount, options),
        messenger,
        new TaskRunner(context),
        monitor,
        new RoleRouter(context, monitor));
  }

  public boolean isOnThisHost(int member) {
    StageAssignment assignment = context.getAssignment();
    return assignment
        .getMembers(member)
        .getHost()
        .equals(assignment.getMembers(context.getMemberIndex()).getHost());
  }

  public long getNanoTime() {
    return context.getEventLoop().nanoTime();
  }
}
