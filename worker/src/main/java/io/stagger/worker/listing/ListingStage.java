package io.stagger.worker.listing;

import com.google.protobuf.InvalidProtocolBufferException;
import io.stagger.transport.proto.CommitKind;
import io.stagger.transport.proto.JobSummary;
import io.stagger.transport.proto.Manifest;
import io.stagger.transport.proto.ResourceEstimate;
import io.stagger.worker.input.InputListing;
import io.stagger.worker.input.StageInput;
import io.stagger.worker.input.WorkerTree;
import io.stagger.worker.input.proto.InputMessage;
import io.stagger.worker.stage.Stage;
import io.stagger.worker.stage.StageContext;
import java.nio.ByteBuffer;
import java.util.List;

/** Lists an input on all hosts, and commits a digest of the listing instead of importing it. */
public final class ListingStage implements Stage {
  private final StageContext context;
  private final StageInput input;

  public ListingStage(StageContext context) {
    this.context = context;
    input =
        new StageInput(
            context, List.of(context.getAssignment().getSpec().getInput()), message -> message);
  }

  @Override
  public void start() {
    input.start(_ -> ResourceEstimate.getDefaultInstance(), this::onListed);
  }

  @Override
  public void onMessage(int sender, byte[] header, ByteBuffer payload)
      throws InvalidProtocolBufferException {
    input.onMessage(sender, InputMessage.parseFrom(header), payload);
  }

  private void onListed(InputListing listing) {
    if (context.getWorkerIndex() == WorkerTree.ROOT) {
      context.runBlocking(listing::computeDigest, this::commitDigest);
    }
  }

  private void commitDigest(byte[] digest) {
    // A metric is a float64, which holds 53 bits exactly.
    double prefix = (double) (ByteBuffer.wrap(digest).getLong() >>> (Long.SIZE - Double.PRECISION));
    JobSummary.Builder summary = JobSummary.newBuilder().putMetrics("inputDigest", prefix);
    context.commit(
        CommitKind.COMMIT_KIND_FINAL,
        Manifest.newBuilder().setSequence(1).setSummary(summary).build(),
        _ -> {});
  }
}
