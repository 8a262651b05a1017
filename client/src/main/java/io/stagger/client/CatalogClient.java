package io.stagger.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.stagger.api.ErrorCode;
import io.stagger.api.StaggerException;
import io.stagger.client.model.ErrorDetail;
import io.stagger.client.model.JobStatus;
import io.stagger.client.model.ListingSubmission;
import io.stagger.client.model.OutputDeletion;
import io.stagger.client.model.OutputRecord;
import io.stagger.formats.file.InputFile;
import io.stagger.formats.location.FileAccess;
import io.stagger.formats.location.ListingRoles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The requests of {@code /v1/outputs}.
 *
 * @param unfinishedJob a job that the caller may attach to. A refusal is then retried.
 */
record CatalogClient(LeaderConnection leader, JobWatcher watcher, @Nullable JobStatus unfinishedJob)
    implements OutputCatalog {
  private static final int PAGE_SIZE = 1_000;
  private static final int MAX_LINK_COUNT = 40;

  @Override
  public Optional<OutputRecord> findEnclosingRecord(String location, boolean affectsResult) {
    return findRecord(location, true, affectsResult);
  }

  private Optional<OutputRecord> findRecord(
      String location, boolean matchesAncestors, boolean needsVerification) {
    if (FileAccess.isS3Location(location)) {
      return Optional.empty();
    }
    // The workers may lack a link in the path, or have another target for it. Only the file system
    // can resolve a ".." that follows a link.
    String realPath = resolveRealPath(location);
    String path = JobSubmitter.resolveLocation(location);
    return requestRecords(
            ApiRequest.of(
                "GET",
                "/v1/outputs?path=%s&path=%s&enclosing=%s&unverified=%s",
                (path + "/").contains("/../") ? realPath : path,
                realPath,
                matchesAncestors,
                !needsVerification))
        .stream()
        .findFirst();
  }

  /** Also follows a link whose target this machine lacks, since the workers may have it. */
  static String resolveRealPath(String location) {
    try {
      Path path = FileAccess.resolveRealPath(location);
      for (int linkCount = 0; linkCount < MAX_LINK_COUNT; linkCount++) {
        Optional<Path> link =
            Stream.iterate(path, Objects::nonNull, Path::getParent)
                .filter(Files::isSymbolicLink)
                .findFirst();
        if (link.isEmpty()) {
          return path.toString();
        }
        Path target = link.get().resolveSibling(Files.readSymbolicLink(link.get()));
        path = FileAccess.resolveRealPath(target.resolve(link.get().relativize(path)).toString());
      }
      // The links form a cycle.
      return FileAccess.resolveRealPath(location).toString();
    } catch (IOException e) {
      throw InputFile.createReadError(location, e);
    }
  }

  private List<OutputRecord> requestRecords(ApiRequest request) {
    byte[] response = runRequest(() -> leader.sendRequest(request));
    return isEmptyArray(response)
        ? List.of()
        : List.of(HttpTransport.parseResponse(response, OutputRecord[].class));
  }

  /** Most lookups precede a job's start and find nothing; see StartupJson for the parser's cost. */
  private static boolean isEmptyArray(byte[] response) {
    return new String(response, UTF_8).matches("\\[\\s*]\\s*");
  }

  @Override
  public byte[] downloadArray(OutputRecord record, String arrayName) {
    ApiRequest request =
        ApiRequest.of(
            "GET",
            "/v1/outputs/centroids?path=%s&generation=%s&array=%s",
            record.path(),
            record.generation(),
            arrayName);
    return runRequest(() -> leader.sendRequest(request.asBlockTransfer()));
  }

  @Override
  public boolean isUnrecordedOutput(String location) {
    if (FileAccess.isS3Location(location)) {
      return false;
    }
    ApiRequest request =
        ApiRequest.of(
            "GET",
            "/v1/outputs/unrecorded?path=%s&path=%s",
            JobSubmitter.resolveLocation(location),
            resolveRealPath(location));
    return !isEmptyArray(runRequest(() -> leader.sendRequest(request)));
  }

  @Override
  public boolean mayHaveFiles(String location) {
    return findsFiles(location, ListingRoles.PRESENCE);
  }

  @Override
  public boolean hasFiles(String location) {
    return findsFiles(location, ListingRoles.ABSENCE);
  }

  private boolean findsFiles(String location, String role) {
    ApiRequest request =
        ApiRequest.of("POST", "/v1/listings")
            .withJson(
                new ListingSubmission(
                    JobSubmitter.resolveLocation(location),
                    /* acceptLostShards= */ null,
                    /* checksumDirectories= */ null,
                    /* uploadable= */ false,
                    role,
                    /* fileCount= */ null));
    return runRequest(() -> {
      JobStatus listing = watcher.waitForLookup(leader.sendRequest(request, JobStatus.class));
      ErrorDetail error = listing.error();
      if (error != null) {
        throw error.toException();
      }
      return listing
              .findMetric("inputFileCount")
              .orElseThrow(() ->
                  new StaggerException(
                      ErrorCode.JOB_FAILED, "the listing of %s was cancelled".formatted(location)))
          > 0;
    });
  }

  /** Throws if the client would write {@code output} at the path of an output on the workers. */
  void checkNotRecorded(JobOutput output) {
    if (!output.isOnWorkers()
        && findRecord(output.location(), false, false)
            .filter(record -> record.state() != OutputRecord.State.DELETED)
            .isPresent()) {
      throw StaggerException.invalidInput(
          "the output %s already exists on the workers; replace it with --output-on-workers, or first delete it with 'stagger output delete'"
              .formatted(output.location()));
    }
  }

  List<OutputRecord> listRecords() {
    List<OutputRecord> records = new ArrayList<>();
    ApiRequest request = ApiRequest.of("GET", "/v1/outputs?limit=%s", PAGE_SIZE);
    while (true) {
      List<OutputRecord> page = requestRecords(request);
      page.stream()
          .filter(record -> record.state() != OutputRecord.State.DELETED)
          .forEach(records::add);
      if (page.size() < PAGE_SIZE) {
        return List.copyOf(records.reversed());
      }
      request =
          ApiRequest.of("GET", "/v1/outputs?limit=%s&before=%s", PAGE_SIZE, page.getLast().path());
    }
  }

  List<String> deleteRecord(String location) {
    if (location.isEmpty()) {
      throw StaggerException.invalidInput("the path of an output must not be empty");
    }
    OutputRecord record =
        findRecord(location, false, true)
            .orElseThrow(() ->
                new StaggerException(
                    ErrorCode.NOT_FOUND,
                    "the cluster has no output on the workers at %s; remove any other directory yourself"
                        .formatted(location)));
    RecordedOutput.checkLinkTarget(this, record);
    return leader
        .sendRequest(
            ApiRequest.of(
                    "DELETE",
                    "/v1/outputs?path=%s&generation=%s",
                    record.path(),
                    record.generation())
                .asStateChange(),
            OutputDeletion.class)
        .remainingHosts();
  }

  private <T> T runRequest(Supplier<T> request) {
    return unfinishedJob == null
        ? request.get()
        : watcher.retryThroughRefusal(unfinishedJob, request);
  }
}
