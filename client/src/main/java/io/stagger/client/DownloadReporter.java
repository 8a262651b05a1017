package io.stagger.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.stagger.api.ErrorCode;
import io.stagger.api.StaggerException;
import io.stagger.client.model.ClusterStatus;
import io.stagger.client.model.DownloadReport;
import io.stagger.client.model.GenerationQuery;
import io.stagger.formats.file.InputFile;
import io.stagger.formats.output.OutputGenerations;
import io.stagger.formats.output.OutputGenerations.Generation;
import io.stagger.formats.output.ReplacementPolicy;
import io.stagger.formats.output.StagedOutput;
import java.io.IOException;
import java.net.InetAddress;
import java.net.NetworkInterface;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Optional;

/**
 * Reports a download on a worker's machine at the path of an output on the workers. The other
 * machines keep their generation, and must not use it while this one is down.
 */
final class DownloadReporter {
  private final LeaderConnection leader;
  private final String location;

  DownloadReporter(LeaderConnection leader, String location) {
    this.leader = leader;
    this.location = location;
  }

  /** Must precede the publication of the download. Idempotent. */
  void reportDownload(String jobId, Instant submitTime) {
    try {
      var query =
          new GenerationQuery(
              JobSubmitter.resolveLocation(location), OutputGenerations.computePathHash(location));
      Optional<Generation> replaced =
          OutputGenerations.findGeneration(Path.of(location)).filter(found -> !found.isCopy());
      // The disk lacks the generation after a download or deletion, and the leader after a restore.
      long generation =
          Math.max(replaced.map(Generation::number).orElse(0L), queryGeneration(query));
      if (generation == 0) {
        return;
      }
      ApiRequest request =
          ApiRequest.of(
              "POST", "/v1/generations/%s/downloads/%s", generation, submitTime.toEpochMilli());
      boolean replacesSameJob = replaced.isPresent() && hasResultOfJob(jobId);
      for (String host :
          replaced.map(found -> List.of(found.getOwnHost())).orElseGet(this::listLocalHosts)) {
        leader.sendRequest(
            request.withJson(
                new DownloadReport(
                    query.location(), query.pathHash(), jobId, replacesSameJob, host)));
      }
    } catch (IOException e) {
      throw InputFile.createReadError(location, e);
    }
  }

  private long queryGeneration(GenerationQuery query) {
    ApiRequest request = ApiRequest.of("POST", "/v1/generation-queries").withJson(query);
    try {
      return leader.sendRequest(request, GenerationQuery.Result.class).generation();
    } catch (StaggerException e) {
      // A leader of an earlier release has no such endpoint.
      if (e.getCode() == ErrorCode.NOT_FOUND) {
        return 0;
      }
      throw e;
    }
  }

  private boolean hasResultOfJob(String jobId) throws IOException {
    Path jobFile = Path.of(location, StagedOutput.JOB_FILE);
    return Files.isRegularFile(jobFile)
        && ReplacementPolicy.hasJobId(new String(Files.readAllBytes(jobFile), UTF_8), jobId);
  }

  /** Lists the hosts of the workers that run on this machine, whether they are up or not. */
  private List<String> listLocalHosts() {
    ClusterStatus cluster =
        leader.sendRequest(ApiRequest.of("GET", "/v1/cluster"), ClusterStatus.class);
    return cluster.workers().stream()
        .map(ClusterStatus.Worker::host)
        .distinct()
        .filter(DownloadReporter::isLocalHost)
        .toList();
  }

  private static boolean isLocalHost(String host) {
    try {
      for (InetAddress address : InetAddress.getAllByName(host)) {
        if (address.isLoopbackAddress() || NetworkInterface.getByInetAddress(address) != null) {
          return true;
        }
      }
      return false;
    } catch (IOException e) {
      // A client outside the cluster's network may be unable to resolve the workers' names.
      return false;
    }
  }
}
