package io.stagger.worker.listing;

import io.stagger.formats.location.ListingRoles;
import io.stagger.transport.proto.CommitKind;
import io.stagger.transport.proto.JobSummary;
import io.stagger.transport.proto.Manifest;
import io.stagger.transport.proto.ResourceEstimate;
import io.stagger.worker.input.InputListing;
import io.stagger.worker.input.InputStage;
import io.stagger.worker.input.WorkerTree;
import io.stagger.worker.stage.StageContext;
import java.nio.ByteBuffer;
import java.security.NoSuchAlgorithmException;
import java.util.List;

/** Lists an input on all hosts, and commits a digest of the listing instead of importing it. */
public final class ListingStage extends InputStage {

  public ListingStage(StageContext context) {
    super(context, List.of(context.getAssignment().getSpec().getInput()));
  }

  @Override
  public void start() {
    listInputs(_ -> ResourceEstimate.getDefaultInstance(), this::onListed);
  }

  private void onListed(InputListing listing) {
    if (context.getWorkerIndex() == WorkerTree.ROOT) {
      boolean namesFiles =
          ListingRoles.isInventory(context.getAssignment().getSpec().getInput().getOptionsMap());
      executor.runBlocking(() -> summarizeListing(listing, namesFiles), this::commitSummary);
    }
  }

  private static JobSummary summarizeListing(InputListing listing, boolean namesFiles)
      throws NoSuchAlgorithmException {
    JobSummary.Builder summary = JobSummary.newBuilder();
    summary.putMetrics(
        "inputDigest", truncateDigest(ByteBuffer.wrap(listing.computeDigest()).getLong()));
    listing
        .computeHostDigests()
        .forEach(
            (host, digest) -> summary.putMetrics("hostDigest " + host, truncateDigest(digest)));
    if (namesFiles) {
      listing.listFileNames().forEach(name -> summary.putMetrics("file " + name, 1));
    }
    return summary.build();
  }

  /** A metric is a float64, which holds 53 bits exactly. */
  private static double truncateDigest(long digest) {
    return (double) (digest >>> (Long.SIZE - Double.PRECISION));
  }

  private void commitSummary(JobSummary summary) {
    context.commit(
        CommitKind.COMMIT_KIND_FINAL,
        Manifest.newBuilder().setSequence(1).setSummary(summary).build(),
        _ -> {});
  }
}
