package io.stagger.coordinator.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.stagger.api.StaggerException;
import io.stagger.client.StreamedBody;
import io.stagger.client.model.ErrorDetail;
import io.stagger.client.model.ErrorResponse;
import io.stagger.client.model.Json;
import java.io.ByteArrayInputStream;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** An HTTP response. One with a {@code stream} has an empty {@code body}, and can be read once. */
record Response(int status, String contentType, byte[] body, @Nullable StreamedBody stream) {
  Response(int status, String contentType, byte[] body) {
    this(status, contentType, body, null);
  }

  static Response ofStream(StreamedBody stream) {
    return new Response(200, "application/octet-stream", new byte[0], stream);
  }

  static Response ofJson(Object document) {
    return ofJson(200, document);
  }

  static Response ofJson(int status, Object document) {
    return new Response(status, "application/json", (Json.format(document) + "\n").getBytes(UTF_8));
  }

  static Response ofSuccess() {
    return ofJson(Map.of());
  }

  static Response ofError(StaggerException exception) {
    int status =
        switch (exception.getCode()) {
          case INVALID_INPUT, PATH_NOT_VISIBLE -> 400;
          case UNAUTHENTICATED -> 401;
          case NOT_FOUND -> 404;
          case CONFLICT -> 409;
          case DATA_LOST -> 410;
          case JOB_FAILED, DEADLINE_EXCEEDED -> 422;
          case REFUSED, UNAVAILABLE -> 503;
          case OUTCOME_UNKNOWN -> 504;
        };
    return ofJson(status, new ErrorResponse(ErrorDetail.of(exception)));
  }

  Response withStatus(int newStatus) {
    return new Response(newStatus, contentType, body, stream);
  }

  StreamedBody openBody() {
    return stream == null ? new StreamedBody(body.length, new ByteArrayInputStream(body)) : stream;
  }
}
