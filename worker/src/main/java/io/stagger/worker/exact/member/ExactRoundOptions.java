package io.stagger.worker.exact.member;

import static io.stagger.worker.stage.TuningSwitches.parseCount;

import io.stagger.api.JobParameters;
import io.stagger.transport.proto.JobSpec;
import io.stagger.transport.proto.StageAssignment;
import io.stagger.worker.stage.TuningSwitches;
import java.util.Locale;

/**
 * The tuning switches of an exact-round job. None changes its result.
 *
 * @param lagPercent the lag, relative to a round, at which a member starts to grant slices
 */
public record ExactRoundOptions(
    boolean speculates,
    boolean reassigns,
    boolean pushesAcrossHosts,
    CacheTransfer cacheTransfer,
    boolean usesGrid,
    int lagPercent,
    int slicesPerThread,
    int minSliceRowCount) {

  /** How the next owner of a slice gets its cache. See journal/exact-round-reassignment.md. */
  public enum CacheTransfer {
    /**
     * A whole cache moves within a host, or if it is small. Otherwise only the minimal one does.
     */
    AUTO,
    /** Saves every rebuild, but was slower on 34 MB/s links. Try it on much faster ones. */
    MOVE,
    /** Sends no whole cache within a host either, but computes more. Use it for huge caches. */
    REBUILD
  }

  /**
   * Speculation prepares the next round's caches during a late reduce. It is off because
   * reassignment leaves no wait long enough to repay it. Set {@code max-staleness=1} where
   * reassignment is off. See journal/straggler-mechanisms.md.
   */
  private static final int DEFAULT_MAX_STALENESS = 0;

  /**
   * Pushes to other hosts can end the first round about 2 s sooner. They are off because they made
   * replication three times slower where 8 workers shared a link. Set {@code cross-host-push=true}
   * on links that replication does not saturate. See journal/early-replicas.md.
   */
  private static final boolean DEFAULT_CROSS_HOST_PUSH = false;

  private static final int MAX_DIRECT_MEMBER_COUNT = 32;

  static ExactRoundOptions parse(StageAssignment assignment) {
    JobSpec spec = assignment.getSpec();
    JobParameters tuning = TuningSwitches.parse(spec);

    String cacheTransfer =
        tuning.findChoice("cache-transfer", "auto", "move", "rebuild").orElse("auto");
    return new ExactRoundOptions(
        !TuningSwitches.usesBarrier(spec)
            && parseCount(tuning, "max-staleness", DEFAULT_MAX_STALENESS, 0, Integer.MAX_VALUE) > 0,
        TuningSwitches.allowsReassignment(spec),
        tuning.getBoolean("cross-host-push", DEFAULT_CROSS_HOST_PUSH),
        CacheTransfer.valueOf(cacheTransfer.toUpperCase(Locale.ROOT)),
        TuningSwitches.usesGrid(assignment, MAX_DIRECT_MEMBER_COUNT),
        parseCount(tuning, "lag-percent", 10, 0, Integer.MAX_VALUE),
        parseCount(tuning, "slices-per-thread", 128, 1, Integer.MAX_VALUE),
        parseCount(tuning, "min-slice-rows", 2000, 1, Integer.MAX_VALUE));
  }
}
