package io.stagger.coordinator.http;

import io.stagger.api.result.ResultCodec;
import io.stagger.client.model.OpenResult;
import io.stagger.client.model.UploadLease;
import io.stagger.client.model.UploadedBlock;
import io.stagger.coordinator.core.ClusterService;
import io.stagger.coordinator.proto.JobState;
import io.stagger.coordinator.proto.JobView;
import io.stagger.coordinator.proto.ResultLease;
import io.stagger.transport.JobMetrics;
import io.stagger.transport.proto.BlockRef;
import io.stagger.transport.proto.JobSummary;
import io.stagger.transport.proto.Manifest;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.time.Instant;
import java.util.List;
import java.util.stream.IntStream;

/** The endpoints that carry blocks between a client and workers that share no storage with it. */
final class TransferRoutes {
  private final ClusterService service;

  TransferRoutes(ClusterService service) {
    this.service = service;
  }

  void addTo(Router router) {
    router.addRoute(
        "POST /v1/uploads",
        _ ->
            Response.ofJson(
                new UploadLease(ServiceCalls.awaitReply(service.openUpload()).toString())));
    router.addRoute("POST /v1/leases/*/blocks", this::uploadBlock);
    router.addRoute("POST /v1/jobs/*/results", this::openResult);
    router.addRoute("GET /v1/leases/*/blocks/*", this::readBlock);
    router.addRoute("DELETE /v1/leases/*", this::closeLease);
  }

  private Response uploadBlock(Request request) throws IOException {
    long leaseId = parseLeaseId(request);
    var content = MemorySegment.ofArray(request.readBody(UploadedBlock.MAX_BYTES));
    BlockRef block = ServiceCalls.awaitReply(service.uploadBlock(leaseId, content));
    return Response.ofJson(new UploadedBlock(JobSpecs.encodeHandle(block)));
  }

  private Response openResult(Request request) {
    String round = request.getQueryChoice("round", "final", "latest");
    ResultLease lease =
        ServiceCalls.awaitReply(
            service.openResult(request.getPathParameter(0), round.equals("latest")));
    Manifest manifest = lease.getManifest();
    JobView job = lease.getJob();
    if (job.getState() != JobState.JOB_STATE_COMPLETE) {
      // The live summary is ahead of the pinned round, and would overstate its accuracy.
      JobSummary.Builder summary =
          JobSummary.newBuilder().putAllSchemas(job.getSummary().getSchemasMap());
      job.getSummary().getMetricsMap().entrySet().stream()
          .filter(metric -> JobMetrics.INPUT_COUNTS.contains(metric.getKey()))
          .forEach(metric -> summary.putMetrics(metric.getKey(), metric.getValue()));
      job =
          job.toBuilder()
              .setSummary(summary.mergeFrom(manifest.getSummary()))
              .setCommittedRound(manifest.getSummary())
              .build();
    }
    List<Integer> blockIndexes =
        IntStream.range(0, manifest.getEntriesCount())
            .filter(index -> manifest.getEntries(index).getRole().equals(ResultCodec.ROLE))
            .boxed()
            .toList();
    Instant openTime = Instant.now();
    return Response.ofJson(
        new OpenResult(
            Long.toString(lease.getLeaseId()),
            blockIndexes,
            manifest.getResultScale(),
            JobDocuments.convertJob(job, openTime.toEpochMilli()),
            openTime.toString()));
  }

  private Response readBlock(Request request) {
    int index =
        (int)
            Request.parseInteger("block index", request.getPathParameter(1), 0, Integer.MAX_VALUE);
    MemorySegment block =
        ServiceCalls.awaitReply(service.readResultBlock(parseLeaseId(request), index));
    return new Response(200, "application/octet-stream", block.toArray(ValueLayout.JAVA_BYTE));
  }

  private Response closeLease(Request request) {
    ServiceCalls.awaitReply(service.closeLease(parseLeaseId(request), !request.isStaged()));
    return Response.ofSuccess();
  }

  private static long parseLeaseId(Request request) {
    return Request.parseInteger(
        "lease id", request.getPathParameter(0), Long.MIN_VALUE, Long.MAX_VALUE);
  }
}
