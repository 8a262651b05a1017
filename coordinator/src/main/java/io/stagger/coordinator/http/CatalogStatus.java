package io.stagger.coordinator.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.stagger.client.model.JobStatus;
import io.stagger.client.model.Json;
import io.stagger.formats.point.CoordinateNames;
import java.io.IOException;
import java.util.LinkedHashMap;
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
      Map<?, ?> parsed = Json.parse(json.getBytes(UTF_8), Map.class);
      Map<Object, Object> fields = new LinkedHashMap<>(parsed);
      fields.keySet().removeAll(OPTIONAL_FIELDS);
      // A job that takes the centroids compares its columns with these.
      String schema = job.getStringMap("schemas").get("input");
      if (schema != null && CoordinateNames.hasNames(schema)) {
        fields.put("schemas", Map.of("input", CoordinateNames.limitLength(schema)));
      }
      json = Json.format(fields);
    }
    return json.length() <= MAX_LENGTH ? json : "";
  }
}
