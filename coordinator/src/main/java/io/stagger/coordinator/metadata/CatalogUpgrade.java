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
    outputs.recordReportedOutputs(outputs.getReports().takeReports());
    for (PublishedOutput output : List.copyOf(catalog.getOutputs())) {
      JobRecord source = state.getJobs().findJob(output.getSourceJobId());
      if (outputs.getDownloads().hasReplaced(output)) {
        catalog.putOutput(output.toBuilder().setIsReplaced(true).build());
      } else if (source != null && !output.getIsReported() && !output.getIsReplaced()) {
        catalog.putOutput(
            OutputTable.pinCentroids(output.toBuilder(), source.getLastRound()).build());
      }
    }
    outputs.getDownloads().clearDownloads();
    // Listing jobs had results when they searched for centroids. No later one would expire those.
    state.getJobs().listJobs().stream()
        .filter(job -> job.getSpec().getListingOnly() && job.hasLastRound())
        .forEach(job -> state.getJobs().putJob(job.toBuilder().clearLastRound()));
  }
}
