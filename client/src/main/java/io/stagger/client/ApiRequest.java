package io.stagger.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.stagger.api.StaggerException;
import io.stagger.client.model.JobSubmission;
import java.net.URLEncoder;
import java.time.Duration;
import java.util.Arrays;

/**
 * One request to the HTTP API. Every request may be sent more than once.
 *
 * @param changesState whether it matters to the caller that a failed attempt may have taken effect
 * @param responseTimeout the longest silence of the server in the first attempt
 */
record ApiRequest(
    String method, String path, byte[] body, boolean changesState, Duration responseTimeout) {
  private static final Duration DEFAULT_RESPONSE_TIMEOUT = Duration.ofSeconds(4);
  private static final Duration BLOCK_RESPONSE_TIMEOUT = Duration.ofSeconds(30);

  /** Creates a request whose path has a {@code %s} for each of {@code segments}. */
  static ApiRequest of(String method, String pathFormat, Object... segments) {
    Object[] encoded =
        Arrays.stream(segments)
            .map(segment -> URLEncoder.encode(segment.toString(), UTF_8).replace("+", "%20"))
            .toArray();
    return new ApiRequest(
        method, pathFormat.formatted(encoded), new byte[0], false, DEFAULT_RESPONSE_TIMEOUT);
  }

  ApiRequest withJson(Object document) {
    byte[] json = StartupJson.formatRequest(document);
    // The server would close the connection before its error has arrived.
    if (json.length > JobSubmission.MAX_BYTES) {
      throw StaggerException.invalidInput(
          "the body of %s %s has %d bytes, and the limit is %d; it lists each parameter and uploaded file"
              .formatted(method, path, json.length, JobSubmission.MAX_BYTES));
    }
    return withBody(json);
  }

  ApiRequest withBody(byte[] content) {
    return new ApiRequest(method, path, content, changesState, responseTimeout);
  }

  ApiRequest withResponseTimeout(Duration timeout) {
    return new ApiRequest(method, path, body, changesState, timeout);
  }

  /** A longer timeout, because an attempt that is abandoned leaves the outcome unknown. */
  ApiRequest asStateChange() {
    return new ApiRequest(method, path, body, true, responseTimeout.multipliedBy(2));
  }

  ApiRequest asBlockTransfer() {
    return withResponseTimeout(BLOCK_RESPONSE_TIMEOUT);
  }
}
