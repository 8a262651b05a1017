package io.stagger.coordinator.http;

import io.stagger.client.model.ExportSubmission;
import io.stagger.client.model.JobStatus;
import io.stagger.client.model.JobSubmission;
import io.stagger.client.model.ListingSubmission;
import io.stagger.coordinator.core.ClusterService;
import io.stagger.coordinator.proto.JobView;
import io.stagger.formats.output.ExportOptions;
import io.stagger.transport.proto.JobSpec;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/** The endpoints under {@code /v1/jobs}. */
final class JobRoutes {
  private static final long MAX_WAIT_MILLIS = 60_000;

  private final ClusterService service;

  JobRoutes(ClusterService service) {
    this.service = service;
  }

  void addTo(Router router) {
    router.addRoute("GET /v1/jobs", _ -> listJobs());
    router.addRoute("POST /v1/jobs", this::submitJob);
    router.addRoute("GET /v1/jobs/*", this::getJob);
    router.addCommand("DELETE /v1/jobs/*", service::deleteJob);
    router.addRoute(
        "POST /v1/jobs/*/cancel",
        request -> respondWithJob(service.cancelJob(request.getPathParameter(0))));
    router.addRoute("POST /v1/jobs/*/exports", this::submitExport);
    router.addCommand("POST /v1/jobs/*/exported", service::confirmExport);
    router.addRoute("POST /v1/listings", this::submitListing);
    router.addRoute(
        "GET /v1/jobs/*/timeline",
        request ->
            Response.ofJson(
                TimelineSummary.of(
                    ServiceCalls.awaitReply(service.getTimeline(request.getPathParameter(0))))));
    router.addRoute(
        "GET /v1/jobs/*/trace",
        request ->
            PerfettoTrace.createResponse(
                ServiceCalls.awaitReply(service.getTimeline(request.getPathParameter(0)))));
  }

  private Response listJobs() {
    long nowMillis = System.currentTimeMillis();
    return Response.ofJson(
        ServiceCalls.awaitReply(service.listJobs()).stream()
            .map(job -> JobDocuments.convertJob(job, nowMillis))
            .toList());
  }

  private Response submitJob(Request request) throws IOException {
    return respondWithJob(
        service.submitJob(JobSpecs.convertJob(request.readJson(JobSubmission.class))));
  }

  private Response submitExport(Request request) throws IOException {
    ExportSubmission export = request.readJson(ExportSubmission.class);
    JobView job = ServiceCalls.awaitReply(service.getJob(request.getPathParameter(0)));
    JobStatus status = JobDocuments.convertJob(job, System.currentTimeMillis());
    JobSpec.Builder spec =
        JobSpecs.convertExport(status, export, request.isStaged()).toBuilder()
            .setSourceInput(job.getSpec().getInput().getLocation())
            .addAllSourceSideInputs(JobDocuments.listSideInputs(job.getSpec()));
    if (ExportOptions.parse(export.options()).onWorkers()) {
      spec.setSourceJobJson(CatalogStatus.formatStatus(status));
    }
    return respondWithJob(service.submitJob(spec.build()));
  }

  private Response submitListing(Request request) throws IOException {
    return respondWithJob(
        service.submitJob(JobSpecs.convertListing(request.readJson(ListingSubmission.class))));
  }

  private Response getJob(Request request) {
    String jobId = request.getPathParameter(0);
    return respondWithJob(
        request
            .findQueryParameter("waitMillis")
            .map(value -> Request.parseInteger("waitMillis", value, 0, MAX_WAIT_MILLIS))
            .map(millis -> service.awaitJob(jobId, Duration.ofMillis(millis)))
            .orElseGet(() -> service.getJob(jobId)));
  }

  private static Response respondWithJob(CompletableFuture<JobView> job) {
    return Response.ofJson(
        JobDocuments.convertJob(ServiceCalls.awaitReply(job), System.currentTimeMillis()));
  }
}
