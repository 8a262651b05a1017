package io.stagger.formats.s3;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import com.sun.net.httpserver.Headers;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.stagger.formats.location.FileAccess;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URLDecoder;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;

/**
 * One endpoint of a bucket of small text objects, with S3's conditional requests. Several endpoints
 * can share the objects, so that a test controls the requests of each client.
 */
final class InMemoryS3Server implements AutoCloseable {
  static {
    System.setProperty("sun.net.httpserver.nodelay", "true");
  }

  private record Request(String method, String key, String query, Headers headers, String body) {}

  private record Response(int status, String body) {}

  /** Precedes the id and the key of a multipart upload in the objects. No listing shows those. */
  static final String UPLOAD_PREFIX = "#upload/";

  private final Map<String, String> objects;
  private final Map<String, String> copySourcesByKey = new TreeMap<>();
  private final List<Request> writeRequests = new ArrayList<>();
  private final Runnable afterRequest;
  private final HttpServer server;
  private final FileAccess files;
  private volatile Predicate<String> requestFilter = _ -> true;
  private volatile boolean rejectsConditions;
  private volatile boolean deniesUploadListing;

  /** {@code afterRequest} runs while no request can change {@code objects}. */
  InMemoryS3Server(Map<String, String> objects, Runnable afterRequest) throws IOException {
    this.objects = objects;
    this.afterRequest = afterRequest;
    server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 128);
    server.createContext("/", this::handleRequest);
    server.setExecutor(Thread::startVirtualThread);
    server.start();
    files =
        new FileAccess(
            List.of(S3Location.SCHEME),
            List.of(),
            Map.of("AWS_ENDPOINT_URL", "http://127.0.0.1:" + server.getAddress().getPort()));
  }

  FileAccess getFiles() {
    return files;
  }

  /** {@code filter} gets the method and the key, may block, and returns false for an error. */
  void setRequestFilter(Predicate<String> filter) {
    requestFilter = filter;
  }

  /** Repeats each copy to a key that contains {@code keyPart}, as a delayed duplicate does. */
  void repeatCopies(String keyPart) {
    synchronized (objects) {
      copySourcesByKey.forEach((key, sourceKey) -> {
        String content = objects.get(sourceKey);
        if (key.contains(keyPart) && content != null) {
          objects.put(key, content);
        }
      });
    }
  }

  /** Executes again, in order, each earlier write for which {@code isRepeated} returns true. */
  void repeatWrites(BooleanSupplier isRepeated) {
    synchronized (objects) {
      for (Request request : writeRequests) {
        if (isRepeated.getAsBoolean() && accessObject(request, new Headers()).status() < 400) {
          afterRequest.run();
        }
      }
    }
  }

  void rejectConditionalRequests() {
    rejectsConditions = true;
  }

  void denyUploadListing() {
    deniesUploadListing = true;
  }

  private void handleRequest(HttpExchange exchange) throws IOException {
    try (exchange) {
      String key = exchange.getRequestURI().getPath().replaceFirst("/bucket/?", "");
      String body = new String(exchange.getRequestBody().readAllBytes(), UTF_8);
      String query = Objects.requireNonNullElse(exchange.getRequestURI().getQuery(), "");
      var request =
          new Request(exchange.getRequestMethod(), key, query, exchange.getRequestHeaders(), body);
      Response response = createError(400, "InvalidRequest");
      if (requestFilter.test(exchange.getRequestMethod() + " " + key)) {
        synchronized (objects) {
          response =
              key.isEmpty()
                  ? listBucket(query)
                  : accessObject(request, exchange.getResponseHeaders());
          // A repeated CreateMultipartUpload only opens an upload whose id no client knows.
          if (!List.of("GET", "HEAD").contains(request.method()) && !query.contains("uploads")) {
            writeRequests.add(request);
          }
          afterRequest.run();
        }
      }
      byte[] bytes = response.body().getBytes(UTF_8);
      if (exchange.getRequestMethod().equals("HEAD")) {
        exchange.getResponseHeaders().set("Content-Length", Integer.toString(bytes.length));
        bytes = new byte[0];
      }
      exchange.sendResponseHeaders(response.status(), bytes.length == 0 ? -1 : bytes.length);
      exchange.getResponseBody().write(bytes);
    }
  }

  private Response accessObject(Request request, Headers responseHeaders) {
    if (request.query().contains("upload")) {
      return accessUpload(request, responseHeaders);
    }
    String key = request.key();
    String current = objects.get(key);
    String expectedTag = request.headers().getFirst("If-Match");
    if (rejectsConditions
        && (expectedTag != null || request.headers().containsKey("If-None-Match"))) {
      return createError(501, "NotImplemented");
    }
    if ((expectedTag != null && (current == null || !expectedTag.equals(computeTag(current))))
        || (current != null && request.headers().containsKey("If-None-Match"))) {
      return createError(412, "PreconditionFailed");
    }
    if (request.method().equals("DELETE")) {
      objects.remove(key);
      return new Response(204, "");
    }
    boolean isWrite = request.method().equals("PUT");
    String source = request.headers().getFirst("x-amz-copy-source");
    if (source != null) {
      copySourcesByKey.put(key, parseSourceKey(source));
    }
    String content =
        source != null
            ? objects.get(copySourcesByKey.get(key))
            : (isWrite ? request.body() : current);
    if (content == null) {
      return createError(404, "NoSuchKey");
    }
    objects.put(key, content);
    responseHeaders.set("ETag", computeTag(content));
    return new Response(
        200,
        source != null
            ? "<CopyObjectResult><ETag>%s</ETag></CopyObjectResult>".formatted(computeTag(content))
            : (isWrite ? "" : content));
  }

  /** Supports multipart uploads of one part. */
  private Response accessUpload(Request request, Headers responseHeaders) {
    String key = request.key();
    String query = request.query();
    if (!query.contains("uploadId")) {
      UUID uploadId = UUID.randomUUID();
      objects.put(UPLOAD_PREFIX + uploadId + "/" + key, "");
      return new Response(200, "<Result><UploadId>%s</UploadId></Result>".formatted(uploadId));
    }
    String upload = UPLOAD_PREFIX + query.replaceFirst(".*uploadId=([^&]*).*", "$1") + "/" + key;
    String content = objects.remove(upload);
    if (content == null) {
      return createError(404, "NoSuchUpload");
    }
    return switch (request.method()) {
      case "PUT" -> {
        String source = request.headers().getFirst("x-amz-copy-source");
        String part = source == null ? request.body() : objects.get(parseSourceKey(source));
        objects.put(upload, Objects.requireNonNullElse(part, content));
        if (part == null) {
          yield createError(404, "NoSuchKey");
        }
        responseHeaders.set("ETag", computeTag(part));
        yield new Response(
            200,
            source == null
                ? ""
                : "<CopyPartResult><ETag>%s</ETag></CopyPartResult>".formatted(computeTag(part)));
      }
      case "POST" -> {
        objects.put(key, content);
        yield new Response(200, "<Result><ETag>%s</ETag></Result>".formatted(computeTag(content)));
      }
      default -> new Response(204, "");
    };
  }

  private static String parseSourceKey(String header) {
    return URLDecoder.decode(header, UTF_8).replaceFirst("/?bucket/", "");
  }

  private Response listUploads(String prefix) {
    return new Response(
        200,
        objects.keySet().stream()
            .filter(key -> key.startsWith(UPLOAD_PREFIX))
            .map(key -> key.split("/", 3))
            .filter(fields -> fields[2].startsWith(prefix))
            .map(fields ->
                "<Upload><Key>%s</Key><UploadId>%s</UploadId></Upload>"
                    .formatted(fields[2], fields[1]))
            .collect(joining("", "<Result><IsTruncated>false</IsTruncated>", "</Result>")));
  }

  private Response listBucket(String query) {
    String prefix = query.replaceFirst(".*prefix=([^&]*).*", "$1");
    if (query.contains("uploads")) {
      return deniesUploadListing ? createError(403, "AccessDenied") : listUploads(prefix);
    }
    return new Response(
        200,
        new TreeMap<>(objects)
            .entrySet().stream()
                .filter(object -> object.getKey().startsWith(prefix))
                .map(object ->
                    "<Contents><Key>%s</Key><Size>%d</Size><ETag>%s</ETag></Contents>"
                        .formatted(
                            object.getKey(),
                            object.getValue().length(),
                            computeTag(object.getValue())))
                .collect(
                    joining(
                        "",
                        "<ListBucketResult><IsTruncated>false</IsTruncated>",
                        "</ListBucketResult>")));
  }

  private static String computeTag(String content) {
    return "\""
        + UUID.nameUUIDFromBytes(content.getBytes(UTF_8)).toString().replace("-", "")
        + "\"";
  }

  private static Response createError(int status, String code) {
    return new Response(status, "<Error><Code>%s</Code></Error>".formatted(code));
  }

  @Override
  public void close() {
    server.stop(0);
  }
}
