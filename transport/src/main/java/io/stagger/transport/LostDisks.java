package io.stagger.transport;

import io.stagger.transport.proto.LostDisk;
import io.stagger.transport.proto.WorkerInfo;

/** The rule by which coordinators and workers decide that a recorded disk loss did not happen. */
public final class LostDisks {
  /** In {@code LostDisk.millis_by_host}, marks a host whose clock is yet to be read. */
  public static final long PENDING_MILLIS = 0;

  /** Bounds the size of a {@code LostDisk}, which every import's assignment contains. */
  public static final int MAX_HOST_CLOCKS = 32;

  private LostDisks() {}

  /** Returns whether {@code disk} has the time of its loss on the clock of {@code host}. */
  public static boolean hasTime(LostDisk disk, String host) {
    return disk.getMillisByHostOrDefault(host, PENDING_MILLIS) != PENDING_MILLIS;
  }

  /** Returns the fields that identify {@code disk}. */
  public static LostDisk getKey(LostDisk disk) {
    return disk.toBuilder().clearMillisByHost().clearPosition().build();
  }

  /** Returns whether {@code worker}, if it runs, shows that the host's files still exist. */
  public static boolean isWitness(WorkerInfo worker, LostDisk disk) {
    return disk.getHostDiskIdsList().contains(worker.getDiskId())
        && (!disk.getHasClonedDisk() || worker.getHost().equals(disk.getHost()));
  }
}
