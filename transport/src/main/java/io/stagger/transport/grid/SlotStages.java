package io.stagger.transport.grid;

import io.stagger.transport.proto.DatasetKind;
import io.stagger.transport.proto.JobSpec;
import io.stagger.transport.proto.StageKind;

/** Selects the stages whose attempts get a grid, and so accept workers that join. */
public final class SlotStages {
  private SlotStages() {}

  public static boolean usesSlots(StageKind kind, JobSpec spec) {
    boolean isGraph = spec.getDatasetKind() == DatasetKind.DATASET_KIND_GRAPH;
    return !spec.getListingOnly()
        && switch (kind) {
          case STAGE_KIND_IMPORT -> isGraph || importsPointsInSlots(spec);
          case STAGE_KIND_JOIN -> true;
          case STAGE_KIND_ITERATE -> true;
          case STAGE_KIND_EXPORT, STAGE_KIND_UNSPECIFIED, UNRECOGNIZED -> false;
        };
  }

  private static boolean importsPointsInSlots(JobSpec spec) {
    return isSelected(spec, "point-import");
  }

  /** The tuning switch {@code slots} lists the runtimes that use slots before they are defaults. */
  private static boolean isSelected(JobSpec spec, String runtime) {
    return spec.getTuningOrDefault("slots", "").contains(runtime);
  }
}
