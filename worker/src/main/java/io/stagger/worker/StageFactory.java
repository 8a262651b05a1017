package io.stagger.worker;

import io.stagger.transport.proto.DatasetKind;
import io.stagger.transport.proto.StageAssignment;
import io.stagger.worker.exact.ExactRoundStage;
import io.stagger.worker.export.ExportStage;
import io.stagger.worker.fixedpoint.FixedPointStage;
import io.stagger.worker.graphimport.GraphImportStage;
import io.stagger.worker.graphimport.VertexJoinStage;
import io.stagger.worker.listing.ListingStage;
import io.stagger.worker.pointimport.PointImportStage;
import io.stagger.worker.stage.Stage;
import io.stagger.worker.stage.StageContext;
import java.nio.file.Path;

/** Chooses the stage class for an assignment. */
public final class StageFactory {
  private StageFactory() {}

  /** Temporary files go to the system's directory for them. */
  public static Stage createStage(StageContext context) {
    return createStage(context, Path.of(System.getProperty("java.io.tmpdir")));
  }

  public static Stage createStage(StageContext context, Path spillDirectory) {
    StageAssignment assignment = context.getAssignment();
    if (assignment.getSpec().getListingOnly()) {
      return new ListingStage(context);
    }
    boolean graph = assignment.getSpec().getDatasetKind() == DatasetKind.DATASET_KIND_GRAPH;
    return switch (assignment.getKind()) {
      case STAGE_KIND_IMPORT ->
          graph ? new GraphImportStage(context, spillDirectory) : new PointImportStage(context);
      case STAGE_KIND_JOIN -> new VertexJoinStage(context, spillDirectory);
      case STAGE_KIND_ITERATE ->
          graph ? new FixedPointStage(context, spillDirectory) : new ExactRoundStage(context);
      case STAGE_KIND_EXPORT -> ExportStage.createStage(context, spillDirectory);
      case STAGE_KIND_UNSPECIFIED, UNRECOGNIZED ->
          throw new IllegalArgumentException("unknown stage kind " + assignment.getKindValue());
    };
  }
}
