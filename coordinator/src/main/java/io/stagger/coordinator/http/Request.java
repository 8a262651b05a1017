package io.stagger.coordinator.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonProcessingException;
import io.stagger.api.ArgumentNames;
import io.stagger.api.StaggerException;
import io.stagger.client.model.JobSubmission;
import io.stagger.client.model.Json;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.net.URLDecoder;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * An authenticated HTTP request.
 *
 * @param declaredLength the length that the client announced for {@code content}, or 0
 * @param pathParameters the decoded path segments that the route's wildcards matched
 */
record Request(URI target, long declaredLength, InputStream content, List<String> pathParameters) {
  static final int MAX_JSON_BYTES = JobSubmission.MAX_BYTES;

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
    return listQueryParameters(name).stream().findFirst();
  }

  /** Lists the form-decoded values of the query parameter {@code name}. */
  List<String> listQueryParameters(String name) {
    return streamQueryPairs()
        .filter(pair -> pair.startsWith(name + "="))
        .map(pair -> URLDecoder.decode(pair.substring(name.length() + 1), UTF_8))
        .toList();
  }

  /** Rejects a query parameter that the route would ignore. */
  void checkQueryNames(Set<String> knownNames) {
    ArgumentNames.checkNames(
        "query parameter",
        streamQueryPairs().map(pair -> pair.split("=", 2)[0]).collect(Collectors.toSet()),
        knownNames);
  }

  private Stream<String> streamQueryPairs() {
    return Stream.of(Objects.requireNonNullElse(target.getRawQuery(), "").split("&", -1))
        .filter(pair -> !pair.isEmpty());
  }

  boolean getQueryFlag(String name) {
    return Boolean.parseBoolean(getQueryChoice(name, "false", "true"));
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
    return getQueryFlag("staged");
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
