package io.stagger.coordinator.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.stagger.api.ErrorCode;
import io.stagger.api.StaggerException;
import io.stagger.client.model.EmbeddedApi;
import io.stagger.coordinator.core.ClusterService;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.net.URLDecoder;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/** Finds the handler of a request by method and path. */
public final class Router implements EmbeddedApi {
  /** Runs on a thread of its own, and may block. */
  @FunctionalInterface
  interface Handler {
    Response handle(Request request) throws IOException;
  }

  private record Route(Pattern pattern, Handler handler) {}

  private final List<Route> routes = new ArrayList<>();

  /** Creates the routes of every endpoint. */
  public Router(ClusterService service, LocalCoordinator coordinator) {
    new JobRoutes(service).addTo(this);
    new OutputRoutes(service).addTo(this);
    new TransferRoutes(service).addTo(this);
    new ClusterRoutes(service, coordinator).addTo(this);
  }

  /** Adds a route such as {@code GET /v1/jobs/*}, in which a star matches one path segment. */
  void addRoute(String methodAndPath, Handler handler) {
    routes.add(new Route(Pattern.compile(methodAndPath.replace("*", "([^/]*)")), handler));
  }

  /** Adds a route that passes its one path parameter to {@code command}, and has no result. */
  void addCommand(String methodAndPath, Function<String, CompletableFuture<Void>> command) {
    addRoute(
        methodAndPath,
        request -> {
          ServiceCalls.awaitReply(command.apply(request.getPathParameter(0)));
          return Response.ofSuccess();
        });
  }

  @Override
  public byte[] handleRequest(String method, URI target, byte[] body) {
    try {
      Response response =
          dispatchRequest(method, target, body.length, new ByteArrayInputStream(body));
      return response.stream() == null
          ? response.body()
          : response.stream().content().readAllBytes();
    } catch (IOException e) {
      throw new StaggerException(ErrorCode.INVALID_INPUT, String.valueOf(e.getMessage()), e);
    }
  }

  Response dispatchRequest(String method, URI target, long declaredLength, InputStream content)
      throws IOException {
    String methodAndPath = method + " " + target.getRawPath();
    for (Route route : routes) {
      Matcher matcher = route.pattern().matcher(methodAndPath);
      if (matcher.matches()) {
        List<String> parameters =
            IntStream.rangeClosed(1, matcher.groupCount())
                .mapToObj(
                    group -> URLDecoder.decode(matcher.group(group).replace("+", "%2B"), UTF_8))
                .toList();
        return route.handler().handle(new Request(target, declaredLength, content, parameters));
      }
    }
    throw new StaggerException(ErrorCode.NOT_FOUND, "no such endpoint: " + methodAndPath);
  }
}
