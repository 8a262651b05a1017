package io.stagger.coordinator.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.stagger.client.model.JobStatus;
import io.stagger.client.model.Json;
import java.io.IOException;
import java.util.Map;
import java.util.Set;

/** Formats the status of an exported job for the output catalog, whose size it must bound. */
final class CatalogStatus {
  /** The status of a built-in job has about 1,300 characters. */
  private static final int MAX_FULL_LENGTH = 8 << 10;

  private static final int MAX_LENGTH = 64 << 10;

  /** These may grow with the cluster or the input, and do not identify the job. */
  private static final Set<String> OPTIONAL_FIELDS =
      Set.of("stages", "stragglers", "schemas", "sideInputs");

  private CatalogStatus() {}

  /** Returns "" if even the fields that identify {@code job} are too large. */
  static String formatStatus(JobStatus job) throws IOException {
    String json = Json.format(job);
    if (json.length() > MAX_FULL_LENGTH) {
      Map<?, ?> fields = Json.parse(json.getBytes(UTF_8), Map.class);
      fields.keySet().removeAll(OPTIONAL_FIELDS);
      json = Json.format(fields);
    }
    return json.length() <= MAX_LENGTH ? json : "";
  }
}
