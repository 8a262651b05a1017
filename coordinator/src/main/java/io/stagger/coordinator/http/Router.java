package io.stagger.coordinator.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpExchange;
import io.stagger.api.ErrorCode;
import io.stagger.api.StaggerException;
import java.io.IOException;
import java.net.URLDecoder;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/** Finds the handler of a request by method and path. */
final class Router {
  /** Runs on a thread of its own, and may block. */
  @FunctionalInterface
  interface Handler {
    Response handle(Request request) throws IOException;
  }

  private record Route(Pattern pattern, Handler handler) {}

  private final List<Route> routes = new ArrayList<>();

  /** Adds a route such as {@code GET /v1/jobs/*}, in which a star matches one path segment. */
  void addRoute(String methodAndPath, Handler handler) {
    routes.add(new Route(Pattern.compile(methodAndPath.replace("*", "([^/]*)")), handler));
  }

  Response dispatchRequest(HttpExchange exchange) throws IOException {
    String methodAndPath =
        exchange.getRequestMethod() + " " + exchange.getRequestURI().getRawPath();
    for (Route route : routes) {
      Matcher matcher = route.pattern().matcher(methodAndPath);
      if (matcher.matches()) {
        List<String> parameters =
            IntStream.rangeClosed(1, matcher.groupCount())
                .mapToObj(
                    group -> URLDecoder.decode(matcher.group(group).replace("+", "%2B"), UTF_8))
                .toList();
        return route.handler().handle(new Request(exchange, parameters));
      }
    }
    throw new StaggerException(ErrorCode.NOT_FOUND, "no such endpoint: " + methodAndPath);
  }
}
