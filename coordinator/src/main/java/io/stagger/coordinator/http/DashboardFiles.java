package io.stagger.coordinator.http;

import com.sun.net.httpserver.HttpExchange;
import java.io.IOException;
import java.io.InputStream;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;

/**
 * The dashboard's static files. They hold no cluster data: the page asks for the API token, and
 * sends it with each request. It uses no cookie, which a browser would send to every port of a
 * host.
 */
final class DashboardFiles {
  private static final Map<String, String> CONTENT_TYPES =
      Map.of(
          "/", "text/html",
          "/dashboard.css", "text/css",
          "/dashboard.js", "text/javascript",
          "/job.js", "text/javascript",
          "/api.js", "text/javascript",
          "/rendering.js", "text/javascript",
          "/convergence.js", "text/javascript",
          "/timeline.js", "text/javascript");

  private DashboardFiles() {}

  static Optional<Response> findFile(HttpExchange exchange, boolean authenticated)
      throws IOException {
    String path = exchange.getRequestURI().getRawPath();
    String contentType = CONTENT_TYPES.get(path);
    if (contentType == null || !exchange.getRequestMethod().equals("GET")) {
      return Optional.empty();
    }
    boolean page = path.equals("/");
    try (InputStream content =
        DashboardFiles.class.getResourceAsStream("/dashboard" + (page ? "/index.html" : path))) {
      return Optional.of(
          new Response(
              page && !authenticated ? 401 : 200,
              contentType + "; charset=utf-8",
              Objects.requireNonNull(content, path).readAllBytes()));
    }
  }
}
