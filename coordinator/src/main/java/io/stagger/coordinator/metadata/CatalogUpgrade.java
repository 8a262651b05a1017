package io.stagger.coordinator.metadata;

import io.stagger.coordinator.proto.JobRecord;
import io.stagger.transport.proto.PublishedOutput;
import java.util.List;

/** Completes the output records that entries of metadata version 0 have left. */
final class CatalogUpgrade {
  private CatalogUpgrade() {}

  static void upgradeOutputs(ClusterState state) {
    OutputTable outputs = state.getOutputs();
    OutputCatalog catalog = outputs.getCatalog();
    for (PublishedOutput output : List.copyOf(catalog.getOutputs())) {
      JobRecord source = state.getJobs().findJob(output.getSourceJobId());
      if (outputs.getDownloads().hasReplaced(output)) {
        catalog.putOutput(output.toBuilder().setIsReplaced(true).build());
      } else if (source != null) {
        catalog.putOutput(
            OutputTable.pinCentroids(output.toBuilder(), source.getLastRound()).build());
      }
    }
    outputs.getDownloads().clearDownloads();
    outputs.recordReportedOutputs(outputs.getReports().takeStoredReports());
  }
}
