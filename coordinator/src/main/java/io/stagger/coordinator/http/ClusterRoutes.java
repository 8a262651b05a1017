package io.stagger.coordinator.http;

import io.stagger.client.model.ClusterStatus;
import io.stagger.client.model.DatasetStatus;
import io.stagger.client.model.InputKind;
import io.stagger.coordinator.core.ClusterService;
import io.stagger.coordinator.proto.ClusterView;
import io.stagger.coordinator.proto.DatasetView;
import io.stagger.coordinator.proto.WorkerView;
import io.stagger.transport.proto.DatasetKind;
import io.stagger.transport.proto.WorkerInfo;
import java.time.Instant;

/** The endpoints for nodes, datasets and metrics. */
final class ClusterRoutes {
  private final ClusterService service;
  private final LocalCoordinator coordinator;

  ClusterRoutes(ClusterService service, LocalCoordinator coordinator) {
    this.service = service;
    this.coordinator = coordinator;
  }

  void addTo(Router router) {
    router.addRoute("GET /v1/coordinator", _ -> Response.ofJson(coordinator.getStatus()));
    router.addRoute("GET /v1/cluster", _ -> getCluster());
    router.addCommand("POST /v1/workers/*/drain", service::drainWorker);
    router.addCommand("DELETE /v1/workers/*", service::removeWorker);
    router.addRoute("GET /v1/datasets", _ -> listDatasets());
    router.addRoute("DELETE /v1/datasets/*", this::deleteDataset);
    router.addRoute(
        "GET /metrics",
        _ -> PrometheusMetrics.collectMetrics(service, coordinator.raftStatus().get()));
  }

  private Response getCluster() {
    ClusterView cluster = ServiceCalls.awaitReply(service.getCluster());
    return Response.ofJson(
        new ClusterStatus(
            coordinator.nodeId(),
            cluster.getWorkersList().stream().map(ClusterRoutes::convertWorker).toList(),
            cluster.getRequiredFailureDomains(),
            cluster.getAnsweringFailureDomains(),
            cluster.getBlockCount(),
            cluster.getUnderReplicatedBlockCount(),
            cluster.getUnavailableBlockCount(),
            cluster.getUnreportedNamesList()));
  }

  private Response listDatasets() {
    return Response.ofJson(
        ServiceCalls.awaitReply(service.listDatasets()).stream()
            .map(ClusterRoutes::convertDataset)
            .toList());
  }

  private Response deleteDataset(Request request) {
    String createMillis = request.findQueryParameter("createMillis").orElse("0");
    ServiceCalls.awaitReply(
        service.deleteDataset(
            request.getPathParameter(0),
            Request.parseInteger("createMillis", createMillis, 0, Long.MAX_VALUE)));
    return Response.ofSuccess();
  }

  private static ClusterStatus.Worker convertWorker(WorkerView worker) {
    WorkerInfo info = worker.getInfo();
    return new ClusterStatus.Worker(
        info.getNodeId(),
        JobDocuments.getShortName(worker.getState()),
        info.getHost(),
        info.getPort(),
        info.getFailureDomain(),
        info.getThreadCount(),
        info.getMemoryBytes(),
        worker.getBlockCount(),
        worker.getBlockBytes(),
        worker.getFreeDiskBytes(),
        worker.getExclusionReason().isEmpty() ? null : worker.getExclusionReason());
  }

  private static DatasetStatus convertDataset(DatasetView dataset) {
    return new DatasetStatus(
        dataset.getName(),
        dataset.getKind() == DatasetKind.DATASET_KIND_GRAPH ? InputKind.GRAPH : InputKind.POINTS,
        Instant.ofEpochMilli(dataset.getCreateMillis()).toString(),
        dataset.getByteCount(),
        dataset.getPartitionCount(),
        JobDocuments.convertMetrics(dataset.getSummary()));
  }
}
