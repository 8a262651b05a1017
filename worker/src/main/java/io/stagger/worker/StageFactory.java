package io.stagger.worker;

import io.stagger.transport.proto.DatasetKind;
import io.stagger.worker.stage.Stage;
import io.stagger.worker.stage.StageContext;

/** Chooses the stage class for an assignment. */
public final class StageFactory {
  private StageFactory() {}

  public static Stage createStage(StageContext context) {
    boolean graph =
        context.getAssignment().getSpec().getDatasetKind() == DatasetKind.DATASET_KIND_GRAPH;
    String className =
        switch (context.getAssignment().getKind()) {
          case STAGE_KIND_IMPORT ->
              graph ? "graphimport.GraphImportStage" : "pointimport.PointImportStage";
          case STAGE_KIND_JOIN -> "graphimport.VertexJoinStage";
          case STAGE_KIND_ITERATE -> graph ? "fixedpoint.FixedPointStage" : "exact.ExactRoundStage";
          default -> "export.ExportStage";
        };
    try {
      return Class.forName("io.stagger.worker." + className)
          .asSubclass(Stage.class)
          .getConstructor(StageContext.class)
          .newInstance(context);
    } catch (ReflectiveOperationException e) {
      throw e.getCause() instanceof RuntimeException cause ? cause : new IllegalStateException(e);
    }
  }
}
