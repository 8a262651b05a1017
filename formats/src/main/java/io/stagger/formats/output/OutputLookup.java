package io.stagger.formats.output;

import io.stagger.api.StaggerException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Asks for the first of {@code locations} that exists in the highest generation of an output on the
 * workers. A listing job stores it as the options of its input.
 *
 * @param readsCentroids whether a location must have centroids, which become the job's result
 * @param childrenBefore if present, each location stands for the job.json files of its child
 *     directories whose names sort before this value, in descending order; "" admits every name
 * @param includesDownloads whether a download counts at a path without an output on the workers
 */
public record OutputLookup(
    List<String> locations,
    boolean readsCentroids,
    @Nullable String childrenBefore,
    boolean includesDownloads) {
  /** The metric with the index of the location. It is absent if there is no such location. */
  public static final String INDEX_METRIC = "locationIndex";

  /** The metric that is present if only an absent host may have the centroids. */
  public static final String LACKS_CENTROIDS_METRIC = "lacksCentroids";

  /** A generation has 64 bits, which a metric cannot hold, so it is an entry of the schemas. */
  public static final String GENERATION = "generation";

  /** The entry of the schemas with the content of a location that is a {@code job.json}. */
  public static final String JOB_JSON = "jobJson";

  /** The entry of the schemas with the location that was found. */
  public static final String LOCATION = "location";

  /** The entry of the schemas with the location's {@link ExportTimes#readSubmitMillis}. */
  public static final String EXPORT_MILLIS = "exportMillis";

  /** Part of the error of a lookup whose answer depends on hosts that have not reported. */
  public static final String UNREPORTED_HOSTS_MESSAGE =
      "have not started since the metadata was restored";

  public static final int MAX_LOCATION_COUNT = 100;

  private static final String CHILDREN_BEFORE = "lookup-children-before";
  private static final String INCLUDES_DOWNLOADS = "lookup-includes-downloads";
  private static final String LOCATIONS = "lookup-locations";
  private static final String READS_CENTROIDS = "lookup-reads-centroids";
  private static final String SEPARATOR = "\0";

  public OutputLookup {
    if (locations.isEmpty()
        || locations.size() > MAX_LOCATION_COUNT
        || !locations.stream()
            .map(String::valueOf)
            .allMatch(location -> location.startsWith("/") && !location.contains(SEPARATOR))) {
      throw StaggerException.invalidInput(
          "locations must be 1 to %d absolute paths".formatted(MAX_LOCATION_COUNT));
    }
    if (childrenBefore != null && (readsCentroids || locations.size() > 1)) {
      throw StaggerException.invalidInput(
          "childrenBefore requires exactly one location, and excludes readsCentroids");
    }
  }

  public OutputLookup(List<String> locations, boolean readsCentroids) {
    this(locations, readsCentroids, null, false);
  }

  public static Optional<OutputLookup> parseOptions(Map<String, String> options) {
    return Optional.ofNullable(options.get(LOCATIONS))
        .map(text ->
            new OutputLookup(
                List.of(text.split(SEPARATOR, -1)),
                Boolean.parseBoolean(options.get(READS_CENTROIDS)),
                options.get(CHILDREN_BEFORE),
                Boolean.parseBoolean(options.get(INCLUDES_DOWNLOADS))));
  }

  public Map<String, String> toOptions() {
    Map<String, String> options = new HashMap<>();
    options.put(LOCATIONS, String.join(SEPARATOR, locations));
    options.put(READS_CENTROIDS, Boolean.toString(readsCentroids));
    if (childrenBefore != null) {
      options.put(CHILDREN_BEFORE, childrenBefore);
    }
    if (includesDownloads) {
      options.put(INCLUDES_DOWNLOADS, "true");
    }
    return options;
  }
}
