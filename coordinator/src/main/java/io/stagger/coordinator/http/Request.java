package io.stagger.coordinator.http;

import com.fasterxml.jackson.core.JsonProcessingException;
import io.stagger.api.StaggerException;
import io.stagger.client.model.Json;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Optional;

/**
 * An authenticated HTTP request.
 *
 * @param declaredLength the length that the client announced for {@code content}, or 0
 * @param pathParameters the decoded path segments that the route's wildcards matched
 */
record Request(URI target, long declaredLength, InputStream content, List<String> pathParameters) {
  static final int MAX_JSON_BYTES = 8 << 20;

  /** The body exceeds the limit of its route. */
  static final class BodyTooLargeException extends IOException {
    private static final long serialVersionUID = 1;

    BodyTooLargeException(int maxBytes) {
      super("the request body exceeds the limit of %d bytes".formatted(maxBytes));
    }
  }

  String getPathParameter(int index) {
    return pathParameters.get(index);
  }

  Optional<String> findQueryParameter(String name) {
    String query = Objects.requireNonNullElse(target.getQuery(), "");
    return Arrays.stream(query.split("&", -1))
        .filter(pair -> pair.startsWith(name + "="))
        .map(pair -> pair.substring(name.length() + 1))
        .findFirst();
  }

  /** Returns the value of a query parameter that has two valid values. */
  String getQueryChoice(String name, String defaultValue, String otherValue) {
    String value = findQueryParameter(name).orElse(defaultValue);
    if (!value.equals(defaultValue) && !value.equals(otherValue)) {
      throw StaggerException.invalidInput(
          "%s must be '%s' or '%s', but is '%s'".formatted(name, defaultValue, otherValue, value));
    }
    return value;
  }

  /** Returns whether the client confirms the export itself, after it has published the output. */
  boolean isStaged() {
    return Boolean.parseBoolean(getQueryChoice("staged", "false", "true"));
  }

  static long parseInteger(String name, String value, long min, long max) {
    String message =
        "%s must be an integer from %d to %d, but is '%s'".formatted(name, min, max, value);
    try {
      long number = Long.parseLong(value);
      if (number < min || number > max) {
        throw StaggerException.invalidInput(message);
      }
      return number;
    } catch (NumberFormatException e) {
      throw StaggerException.invalidInput(message);
    }
  }

  byte[] readBody(int maxBytes) throws IOException {
    if (declaredLength > maxBytes) {
      throw new BodyTooLargeException(maxBytes);
    }
    byte[] body = content.readNBytes(maxBytes + 1);
    if (body.length > maxBytes) {
      throw new BodyTooLargeException(maxBytes);
    }
    return body;
  }

  <T> T readJson(Class<T> type) throws IOException {
    byte[] body = readBody(MAX_JSON_BYTES);
    try {
      return Json.parseStrictly(body, type);
    } catch (IOException e) {
      throw StaggerException.invalidInput(
          "invalid request body: "
              + (e instanceof JsonProcessingException json
                  ? json.getOriginalMessage()
                  : e.getMessage()));
    }
  }
}
