package io.stagger.storage;

import io.stagger.transport.proto.WorkerInfo;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The cause of a failed write that has stored copies, which a retry should reuse. */
public final class PartialSuccessException extends Exception {
  private static final long serialVersionUID = 1;

  private final transient List<WorkerInfo> holders;

  public PartialSuccessException(List<WorkerInfo> holders, @Nullable Throwable cause) {
    super("copies are on " + holders.stream().map(WorkerInfo::getNodeId).toList(), cause);
    this.holders = List.copyOf(holders);
  }

  /** Returns the workers on which the write that ended with {@code failure} has stored a copy. */
  public static List<WorkerInfo> listHolders(Throwable failure) {
    return failure.getCause() instanceof PartialSuccessException cause ? cause.holders : List.of();
  }
}
