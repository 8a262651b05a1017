package io.stagger.formats.location;

import io.stagger.api.StaggerException;
import java.util.Map;

/** The input option with which a listing job selects the files that a job reads as a side input. */
public final class ListingRoles {
  private static final String OPTION = "listing-role";
  private static final String VERTEX_VALUES = "vertex-values";
  private static final String PAGERANK_WARM_START = "pagerank-warm-start";

  private ListingRoles() {}

  /** Returns the input options in which a listing job stores {@code role}. */
  public static Map<String, String> formatOptions(String role) {
    if (!role.equals(VERTEX_VALUES) && !role.equals(PAGERANK_WARM_START)) {
      throw StaggerException.invalidInput(
          "role must be %s or %s, but is '%.100s'"
              .formatted(VERTEX_VALUES, PAGERANK_WARM_START, role));
    }
    return Map.of(OPTION, role);
  }

  /** A warm start is one of a job's vertex values too. */
  public static boolean isVertexValues(Map<String, String> options) {
    return options.containsKey(OPTION);
  }

  public static boolean isPageRankWarmStart(Map<String, String> options) {
    return PAGERANK_WARM_START.equals(options.get(OPTION));
  }
}
