package io.stagger.cli.job;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.stagger.client.OutputCatalog;
import io.stagger.formats.location.FileAccess;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A kill has interrupted the overwrite of 2027-01-02, which leaves no job.json at its location. */
class InterruptedNightTest {
  private static final String JOB_JSON =
      "{\"idempotencyKey\": \"key\", \"state\": \"COMPLETE\", \"globalRounds\": 1}";

  private final Map<String, String> objects = new TreeMap<>();

  @Test
  void findsTheHiddenOutputOnS3() throws IOException {
    objects.put("2027-01-02/_stagger-staging-a/content/job.json", JOB_JSON);

    assertThat(findLatestResultOnS3("\"{}\"")).hasValue("s3://bucket/2027-01-02");
  }

  @Test
  void failsIfNeitherOutputOnS3IsWhole() {
    assertThatThrownBy(() -> findLatestResultOnS3("\"{}\""))
        .hasMessageContainingAll("s3://bucket/2027-01-02", "overwrite was interrupted");
  }

  @Test
  void skipsAFirstExportToS3ThatWasInterrupted() throws IOException {
    assertThat(findLatestResultOnS3("null")).hasValue("s3://bucket/2027-01-01");
  }

  private Optional<String> findLatestResultOnS3(String replacedJobFile) throws IOException {
    objects.put("2027-01-01/job.json", JOB_JSON);
    objects.put("2027-01-02/assignments.npy", "of either output");
    objects.put(
        "2027-01-02/_stagger-incomplete",
        "{\"owner\": \"a\", \"revoked\": [], \"replacedJobFile\": %s}".formatted(replacedJobFile));
    var server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext("/", this::handleRequest);
    server.start();
    try {
      var files =
          new FileAccess(
              List.of("s3://"),
              List.of(),
              Map.of("AWS_ENDPOINT_URL", "http://127.0.0.1:" + server.getAddress().getPort()));
      return findLatestResult(files, "s3://bucket");
    } finally {
      server.stop(0);
    }
  }

  @Test
  void restoresALocalOutput(@TempDir Path directory) throws IOException {
    hideLocalNight(directory);

    assertThat(findLatestResult(FileAccess.createUnrestricted(), directory.toString()))
        .hasValue(directory + "/2027-01-02");
  }

  @Test
  void failsIfALocalOutputCannotBeRestored(@TempDir Path directory) throws IOException {
    // Unlike missing permissions, a directory in the way also fails the rename for root.
    Files.createDirectories(hideLocalNight(directory).resolve("content/obstacle"));

    assertThatThrownBy(
            () -> findLatestResult(FileAccess.createUnrestricted(), directory.toString()))
        .hasMessageContaining("cannot read " + directory + "/2027-01-02");
  }

  /** Returns the staging directory of a publisher that was killed between its two renames. */
  private static Path hideLocalNight(Path directory) throws IOException {
    Path staging = directory.resolve(".stagger-staging-a");
    UUID targetId = UUID.nameUUIDFromBytes("2027-01-02".getBytes(UTF_8));
    Files.createDirectories(staging.resolve("claim-" + targetId));
    for (Path output :
        List.of(directory.resolve("2027-01-01"), staging.resolve("previous-" + targetId))) {
      Files.writeString(Files.createDirectory(output).resolve("job.json"), JOB_JSON);
    }
    return staging;
  }

  private static Optional<String> findLatestResult(FileAccess files, String parent) {
    return new NightSearch(files, OutputCatalog.EMPTY, parent + "/{previous-date}", true)
        .findLatestResult(LocalDate.of(2027, 1, 3));
  }

  /** Serves the listings and the whole objects of a read-only bucket. */
  private void handleRequest(HttpExchange exchange) throws IOException {
    try (exchange) {
      String query = String.valueOf(exchange.getRequestURI().getQuery());
      String body =
          query.contains("list-type")
              ? formatListing(query.replaceFirst(".*prefix=([^&]*).*", "$1"))
              : objects.get(exchange.getRequestURI().getPath().replaceFirst("/bucket/", ""));
      exchange.getResponseHeaders().set("ETag", "\"tag\"");
      if (body == null) {
        exchange.sendResponseHeaders(404, -1);
      } else if (exchange.getRequestMethod().equals("HEAD")) {
        exchange.getResponseHeaders().set("Content-Length", Integer.toString(body.length()));
        exchange.sendResponseHeaders(200, -1);
      } else {
        exchange.sendResponseHeaders(200, body.length());
        exchange.getResponseBody().write(body.getBytes(UTF_8));
      }
    }
  }

  private String formatListing(String prefix) {
    return objects.entrySet().stream()
        .filter(object -> object.getKey().startsWith(prefix))
        .map(object ->
            "<Contents><Key>%s</Key><Size>%d</Size><ETag>\"tag\"</ETag></Contents>"
                .formatted(object.getKey(), object.getValue().length()))
        .collect(
            joining(
                "", "<ListBucketResult><IsTruncated>false</IsTruncated>", "</ListBucketResult>"));
  }
}
