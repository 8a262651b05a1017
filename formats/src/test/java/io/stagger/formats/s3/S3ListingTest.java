package io.stagger.formats.s3;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.stagger.formats.file.ByteSource;
import io.stagger.formats.file.InputFile;
import io.stagger.formats.file.SourceInputStream;
import io.stagger.formats.location.FileAccess;
import io.stagger.formats.location.FileCount;
import io.stagger.formats.output.InputProtection;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import software.amazon.awssdk.services.s3.S3Client;

class S3ListingTest {
  private static final String SPARK_NAME =
      "part-00000-3f2a9c1e-7b4d-4e8a-9c21-5d6e7f8a9b0c-c000.snappy.parquet";

  private final Map<String, String> environment = new HashMap<>();
  private ScriptedS3Server server;

  @BeforeEach
  void startServer() throws IOException {
    server = new ScriptedS3Server();
    server.putObject("links/part-0.tsv", "1\t2\n");
    server.putObject("links/part-1.tsv", "3\t4\n");
    environment.put("AWS_ENDPOINT_URL", "http://" + server.getAuthority());
  }

  @AfterEach
  void stopServer() throws IOException {
    server.close();
  }

  @ParameterizedTest
  @CsvSource({
    "Connection:, links, 2",
    "Connection:, links/part-*, 2",
    "Connection:, links/part-0.tsv, 1",
    "Content-Length:, links, 2",
    "Content-Length:, links/part-0.tsv, 1",
    "<ListBucketResult>, links, 2"
  })
  void retriesEveryResponseThatIsCutBefore(String text, String location, int expectedCount)
      throws IOException {
    server.setResponseFilter((request, response) ->
        request.contains("attempt=1;") && response.contains(text)
            ? response.substring(0, response.indexOf(text))
            : response);

    assertThat(readInput(location))
        .isEqualTo(List.of("1\t2\n", "3\t4\n").subList(0, expectedCount));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "Content-Length: 120\r\nETag: ",
        "Content-Length: 120\r\nETag: \"",
        "ETag: \"1\"\r\nContent-Length: 12"
      })
  void readsAnObjectWhoseHeaderEndsInsideAValue(String header) throws IOException {
    String content = "1\t2\n".repeat(30);
    server.putObject("object", content);
    server.setResponseFilter((request, response) ->
        request.startsWith("HEAD /bucket/object ") && request.contains("attempt=1;")
            ? "HTTP/1.1 200 OK\r\nConnection: close\r\n" + header
            : response);

    assertThat(readInput("object")).containsExactly(content);
  }

  @Test
  void retriesAResponseThatEndsInsideADate() throws IOException {
    server.setResponseFilter((request, response) ->
        request.contains("attempt=1;") ? "HTTP/1.1 200 OK\r\nLast-Modified: Sat, 09 Ja" : response);

    assertThat(readInput("links/part-0.tsv")).containsExactly("1\t2\n");
  }

  @Test
  void aFailedListingDoesNotPermitAnOutputToReplaceTheInput() {
    server.setResponseFilter((_, _) -> ScriptedS3Server.createResponse("400 Bad Request", "", ""));
    var files = new FileAccess(List.of("s3://"), List.of(), environment);

    assertThatThrownBy(() ->
            InputProtection.checkInputSurvives(
                files, "s3://bucket/l*/part-*", true, "s3://bucket/links"))
        .hasMessageContaining("cannot read");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"_started_2", ".hive-staging_1/part-2.tsv", "__magic/1", ".part-2.tsv.Xk3f9Q"})
  void aGlobWithALiteralPrefixFindsUncommittedWrites(String name) {
    server.putObject("links/" + name, "5\t6\n");

    assertThatThrownBy(() -> readInput("links/part-*")).hasMessageContaining("has not finished");
  }

  @Test
  void aGlobListsAPartitionThatStartsWithAnUnderscoreOnce() throws IOException {
    server.putObject("links/_day=1/part-0.tsv", "5\t6\n");

    assertThat(readInput("links/_day=*")).hasSize(1);
  }

  @Test
  void aGlobWithALiteralPrefixChecksTheManifest() throws IOException {
    server.putObject("links/_MANIFEST", "part-0.tsv\npart-1.tsv\n");
    assertThat(readInput("links/part-*")).hasSize(2);

    server.putObject("links/_MANIFEST", "part-0.tsv\npart-1.tsv\npart-2.tsv\n");
    assertThatThrownBy(() -> readInput("links/part-*")).hasMessageContaining("lacks 1 of the 3");
  }

  @Test
  void refusesAForbiddenManifest() {
    server.putObject("links/_MANIFEST", "part-0.tsv\npart-1.tsv\npart-2.tsv\n");
    server.setResponseFilter((request, response) ->
        request.contains("/bucket/links/_MANIFEST") ? ScriptedS3Server.FORBIDDEN : response);

    assertThatThrownBy(() -> readInput("links")).hasMessageContaining("links/_MANIFEST");
  }

  @Test
  void refusesALocationThatIsBothAnObjectAndAPrefix() throws IOException {
    server.putObject("links", "");
    assertThat(readInput("links")).hasSize(2);

    server.putObject("links", "5\t6\n");
    assertThatThrownBy(() -> readInput("links")).hasMessageContaining("an object and a prefix");
    assertThat(readInput("links/")).hasSize(2);
  }

  @ParameterizedTest
  @ValueSource(strings = {"table/x7", "table/x7/", "table/x7/part-*"})
  void refusesATableWhoseLogTheCredentialsHide(String location) {
    server.putObject("table/_delta_log/0.json", "{}");
    putObjectBelowDeniedParent(SPARK_NAME);

    assertThatThrownBy(() -> readInput(location))
        .hasMessageContainingAll("s3://bucket/table was denied", "deleted or uncommitted rows");
  }

  @ParameterizedTest
  @ValueSource(strings = {"_SUCCESS", "_MANIFEST"})
  void readsMarkedParquetBelowADeniedParent(String marker) throws IOException {
    server.putObject("table/x7/" + marker, SPARK_NAME);
    putObjectBelowDeniedParent(SPARK_NAME);

    assertThat(readInput("table/x7")).containsExactly("rows");
    assertThat(readInput("table/x7/part-*")).containsExactly("rows");
  }

  @Test
  void refusesAConvertedTableWhoseLogTheCredentialsHide() {
    server.putObject("table/_delta_log/0.json", "{}");
    putObjectBelowDeniedParent("part-0.parquet");

    assertThatThrownBy(() -> readInput("table/x7"))
        .hasMessageContaining("deleted or uncommitted rows");
  }

  @Test
  void readsCountedParquetBelowADeniedParent() {
    putObjectBelowDeniedParent(SPARK_NAME);
    var files = new FileAccess(List.of("s3://"), List.of(), environment);
    FileCount fileCount = FileCount.parse(Map.of(FileCount.OPTION, "1"));

    assertThat(files.listCompleteInput("s3://bucket/table/x7", fileCount)).hasSize(1);
    // A run key lists the input without its options.
    assertThat(files.listFiles("s3://bucket/table/x7")).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(strings = {"part-0", "part-0.csv"})
  void readsTextBelowADeniedParent(String name) throws IOException {
    putObjectBelowDeniedParent(name);

    assertThat(readInput("table/x7")).containsExactly("rows");
  }

  @Test
  void readsUnmarkedParquetBelowAnAllowedParent() throws IOException {
    server.putObject("table/x7/" + SPARK_NAME, "rows");

    assertThat(readInput("table/x7")).containsExactly("rows");
  }

  private void putObjectBelowDeniedParent(String name) {
    server.putObject("table/x7/" + name, "rows");
    server.setResponseFilter((request, response) ->
        request.replace("%2F", "/").contains("table/x7") ? response : ScriptedS3Server.FORBIDDEN);
  }

  @Test
  void sendsTheProxyLoginInTheConnectRequest() throws Exception {
    var authorizedRequest = new CompletableFuture<String>();
    String challenge = "Proxy-Authenticate: Basic realm=\"proxy\"\r\n";
    server.setResponseFilter((request, _) -> {
      if (request.contains("Proxy-Authorization")) {
        authorizedRequest.complete(request);
      }
      return ScriptedS3Server.createResponse("407 Login Required", challenge, "");
    });
    environment.put("AWS_ENDPOINT_URL", "https://" + server.getAuthority());
    environment.put("https_proxy", "http://analyst:pass%5Eword@" + server.getAuthority());
    var listing = new FutureTask<>(() -> readInput("links"));
    Thread.startVirtualThread(listing);
    try {
      assertThat(authorizedRequest.get(20, TimeUnit.SECONDS))
          .startsWith("CONNECT ")
          .contains(Base64.getEncoder().encodeToString("analyst:pass^word".getBytes(UTF_8)));
    } finally {
      listing.cancel(true);
    }
  }

  @Test
  void sendsTheLoginOfAnHttpProxyWithoutAChallenge() {
    var firstRequest = new CompletableFuture<String>();
    server.setResponseFilter((request, _) -> {
      firstRequest.complete(request);
      return ScriptedS3Server.FORBIDDEN;
    });
    environment.put("http_proxy", "http://analyst:password@" + server.getAuthority());

    assertThat(catchThrowable(() -> readInput("links"))).isNotNull();

    assertThat(firstRequest.join()).contains("Proxy-Authorization: Basic");
  }

  @ParameterizedTest
  @ValueSource(strings = {"se^cret", "se@cret", "se cret"})
  void noErrorHasTheProxyPassword(String password) {
    environment.put("http_proxy", "http://analyst:" + password + "@" + server.getAuthority());
    var trace = new StringWriter();

    catchThrowable(() -> readInput("links")).printStackTrace(new PrintWriter(trace));

    assertThat(trace.toString()).contains("percent-encoded").doesNotContain("cret");
  }

  @Test
  @Timeout(20)
  void retriesAnAttemptThatExceedsItsTimeout() {
    var testEnd = new CompletableFuture<String>();
    server.setResponseFilter(
        (request, response) -> request.contains("attempt=1;") ? testEnd.join() : response);

    try (S3Client client = new S3Settings(environment, Duration.ofSeconds(1)).createClient()) {
      assertThat(client.listObjectsV2(request -> request.bucket("bucket")).contents()).isNotEmpty();
    } finally {
      testEnd.complete("");
    }
  }

  private List<String> readInput(String location) throws IOException {
    List<String> contents = new ArrayList<>();
    var files = new FileAccess(List.of("s3://"), List.of(), environment);
    for (InputFile file : files.listCompleteInput("s3://bucket/" + location)) {
      try (ByteSource source = file.opener().open()) {
        contents.add(new String(new SourceInputStream(source).readAllBytes(), UTF_8));
      }
    }
    return contents;
  }
}
