package io.stagger.coordinator.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.stagger.api.ErrorCode;
import io.stagger.api.StaggerException;
import io.stagger.client.model.JobStatus;
import io.stagger.client.model.Json;
import io.stagger.client.model.OutputDeletion;
import io.stagger.client.model.OutputRecord;
import io.stagger.coordinator.core.ClusterService;
import io.stagger.coordinator.core.OutputQuery;
import io.stagger.coordinator.metadata.OutputCatalog;
import io.stagger.coordinator.metadata.OutputCatalog.Match;
import io.stagger.transport.proto.PublishedOutput;
import java.io.IOException;
import java.time.Instant;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The endpoints under {@code /v1/outputs}, which read and change the output catalog. */
final class OutputRoutes {
  static final String CENTROIDS_PATH = "/v1/outputs/centroids";

  private static final int DEFAULT_LIMIT = 100;
  private static final int MAX_LIMIT = 1_000;
  private static final int MAX_PATH_LENGTH = 4_096;

  private final ClusterService service;

  OutputRoutes(ClusterService service) {
    this.service = service;
  }

  void addTo(Router router) {
    router.addRoute("GET /v1/outputs", this::listOutputs);
    router.addRoute("GET /v1/outputs/unrecorded", this::listUnrecordedOutputs);
    router.addRoute("GET /v1/outputs/unrecorded-count", this::countUnrecordedOutputs);
    router.addRoute("GET " + CENTROIDS_PATH, this::readCentroids);
    router.addRoute("DELETE /v1/outputs", this::deleteOutput);
  }

  private Response listOutputs(Request request) {
    return Response.ofJson(
        ServiceCalls.awaitReply(service.listOutputs(parseQuery(request))).stream()
            .map(OutputRoutes::convertOutput)
            .toList());
  }

  private Response listUnrecordedOutputs(Request request) {
    request.checkQueryNames(Set.of("path"));
    var query = new OutputQuery.Unrecorded(parsePaths(request, "path"));
    return Response.ofJson(
        ServiceCalls.awaitReply(service.listOutputs(query)).stream().map(Match::path).toList());
  }

  private Response countUnrecordedOutputs(Request request) {
    request.checkQueryNames(Set.of());
    return Response.ofJson(
        ServiceCalls.awaitReply(service.listOutputs(new OutputQuery.AllUnrecorded())).size());
  }

  private static OutputQuery parseQuery(Request request) {
    List<String> paths = parsePaths(request, "path");
    boolean allowsUnverified = request.getQueryFlag("unverified");
    if (!paths.isEmpty()) {
      request.checkQueryNames(Set.of("path", "enclosing", "unverified"));
      return new OutputQuery.ByPath(paths, request.getQueryFlag("enclosing"), allowsUnverified);
    }
    request.checkQueryNames(Set.of("path", "parent", "before", "limit", "unverified"));
    List<String> parents = parsePaths(request, "parent");
    String before = request.findQueryParameter("before").orElse(null);
    int limit =
        request
            .findQueryParameter("limit")
            .map(value -> (int) Request.parseInteger("limit", value, 1, MAX_LIMIT))
            .orElse(DEFAULT_LIMIT);
    return parents.isEmpty()
        ? new OutputQuery.All(before, limit)
        : new OutputQuery.ByParent(parents, before, limit, allowsUnverified);
  }

  private static List<String> parsePaths(Request request, String name) {
    List<String> paths = request.listQueryParameters(name);
    for (String path : paths) {
      if (!path.startsWith("/") || path.length() > MAX_PATH_LENGTH) {
        throw StaggerException.invalidInput(
            "%s must be an absolute path of at most %d characters, but is '%.100s'"
                .formatted(name, MAX_PATH_LENGTH, path));
      }
    }
    return paths;
  }

  private static String parseSinglePath(Request request) {
    List<String> paths = parsePaths(request, "path");
    if (paths.size() != 1) {
      throw StaggerException.invalidInput("expected one path, but found " + paths.size());
    }
    return paths.getFirst();
  }

  private static long parseGeneration(Request request) {
    return Request.parseInteger(
        "generation", request.findQueryParameter("generation").orElse(""), 1, Long.MAX_VALUE);
  }

  private static OutputRecord convertOutput(Match match) {
    PublishedOutput output = match.output();
    OutputRecord.State state =
        output.getIsReplaced() ? OutputRecord.State.REPLACED : OutputRecord.State.CURRENT;
    return new OutputRecord(
        match.path(),
        output.getGeneration(),
        output.getIsDeleted() ? OutputRecord.State.DELETED : state,
        output.getSourceJobId().isEmpty() ? null : output.getSourceJobId(),
        output.getSubmitMillis() == 0
            ? null
            : Instant.ofEpochMilli(output.getSubmitMillis()).toString(),
        output.hasCentroids(),
        OutputCatalog.isPublishing(output),
        parseJob(output.getJobJson()),
        OutputCatalog.listEarlierGenerations(output),
        output.getMaxForgottenGeneration(),
        output.getRealPath().isEmpty() && !output.getIsReported());
  }

  /** An earlier release has recorded no status, or any text that its client sent as job.json. */
  private static @Nullable JobStatus parseJob(String json) {
    try {
      return Json.parse(json.getBytes(UTF_8), JobStatus.class);
    } catch (IOException e) {
      return null;
    }
  }

  private Response readCentroids(Request request) {
    request.checkQueryNames(Set.of("path", "generation", "array"));
    String name = request.getQueryChoice("array", "centroids", "initial-centroids");
    String path = parseSinglePath(request);
    long generation = parseGeneration(request);
    return Response.ofStream(
        StreamedArray.openArray(
                name,
                index -> ServiceCalls.awaitReply(service.readOutputBlock(path, generation, index)))
            .orElseThrow(() ->
                new StaggerException(
                    ErrorCode.NOT_FOUND,
                    "the record of %s has no whole array '%s'".formatted(path, name))));
  }

  private Response deleteOutput(Request request) {
    request.checkQueryNames(Set.of("path", "generation"));
    return Response.ofJson(
        new OutputDeletion(
            ServiceCalls.awaitReply(
                service.deleteOutput(parseSinglePath(request), parseGeneration(request)))));
  }
}
