package io.stagger.worker.exact;

import io.stagger.api.ErrorCode;
import io.stagger.api.JobParameters;
import io.stagger.api.StaggerException;
import io.stagger.transport.proto.StageAssignment;
import io.stagger.transport.proto.SyncMode;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/** The tuning switches of an exact-round job. None changes its result. */
record ExactRoundOptions(
    boolean speculates,
    boolean reassigns,
    CacheTransfer cacheTransfer,
    boolean usesGrid,
    int slicesPerThread,
    int minSliceRowCount) {

  /** How the next owner of a slice gets its cache. See journal/exact-round-reassignment.md. */
  enum CacheTransfer {
    /** A donor sends one grant's caches at a time, and the other thieves rebuild theirs. */
    AUTO,
    /** Saves every rebuild, but loads the slow donor. Use it when caches are small. */
    MOVE,
    /** Saves all cache traffic, but makes slices costly to return. Use it on very slow links. */
    REBUILD
  }

  private static final int MAX_DIRECT_MEMBER_COUNT = 32;

  static ExactRoundOptions parse(StageAssignment assignment) {
    JobParameters tuning = new JobParameters(assignment.getSpec().getTuningMap(), Map.of());
    boolean isPartial = assignment.getSpec().getSyncMode() != SyncMode.SYNC_MODE_BARRIER;
    String topology = parseChoice(tuning, "topology", "auto", "grid", "direct");
    String cacheTransfer = parseChoice(tuning, "cache-transfer", "auto", "move", "rebuild");
    return new ExactRoundOptions(
        isPartial && tuning.getInt("max-staleness", 1) > 0,
        isPartial && parseChoice(tuning, "reassignment", "true", "false").equals("true"),
        CacheTransfer.valueOf(cacheTransfer.toUpperCase(Locale.ROOT)),
        topology.equals("auto")
            ? assignment.getMembersCount() > MAX_DIRECT_MEMBER_COUNT
            : topology.equals("grid"),
        Math.max(1, tuning.getInt("slices-per-thread", 64)),
        Math.max(1, tuning.getInt("min-slice-rows", 4000)));
  }

  /** Returns the value of the switch {@code name}, whose default is the first choice. */
  private static String parseChoice(JobParameters tuning, String name, String... choices) {
    String value = tuning.findString(name).orElse(choices[0]);
    if (!List.of(choices).contains(value)) {
      throw new StaggerException(
          ErrorCode.INVALID_INPUT,
          "tuning switch %s must be one of %s, but is '%s'"
              .formatted(name, List.of(choices), value));
    }
    return value;
  }
}
