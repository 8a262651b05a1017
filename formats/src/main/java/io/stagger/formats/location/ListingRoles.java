package io.stagger.formats.location;

import io.stagger.api.StaggerException;
import java.util.List;
import java.util.Map;

/** The input option that states the purpose of a listing job, such as to select a side input. */
public final class ListingRoles {
  /** The role of a listing that only counts files: it may find none, and waits for no host. */
  public static final String PRESENCE = "presence";

  /** Like {@link #PRESENCE}, but it needs every host to find that there is no file. */
  public static final String ABSENCE = "absence";

  /**
   * Like {@link #PRESENCE}, but it needs every host that it does not skip, and its summary names
   * each file.
   */
  public static final String INVENTORY = "inventory";

  /** Identifies the error of a listing whose location a worker may not read. */
  public static final String FORBIDDEN_LOCATION_TEXT =
      "is unreadable or outside the allowed roots on host";

  private static final String OPTION = "listing-role";
  private static final String VERTEX_VALUES = "vertex-values";
  private static final String PAGERANK_WARM_START = "pagerank-warm-start";

  private ListingRoles() {}

  /** Returns the input options in which a listing job stores {@code role}. */
  public static Map<String, String> formatOptions(String role) {
    List<String> roles = List.of(VERTEX_VALUES, PAGERANK_WARM_START, PRESENCE, ABSENCE, INVENTORY);
    if (!roles.contains(role)) {
      throw StaggerException.invalidInput(
          "role must be one of %s, but is '%.100s'".formatted(String.join(", ", roles), role));
    }
    return Map.of(OPTION, role);
  }

  /** A warm start is one of a job's vertex values too. */
  public static boolean isVertexValues(Map<String, String> options) {
    return options.containsKey(OPTION) && !isPresence(options);
  }

  public static boolean isPresence(Map<String, String> options) {
    return PRESENCE.equals(options.get(OPTION)) || isAbsence(options) || isInventory(options);
  }

  public static boolean isAbsence(Map<String, String> options) {
    return ABSENCE.equals(options.get(OPTION));
  }

  public static boolean isInventory(Map<String, String> options) {
    return INVENTORY.equals(options.get(OPTION));
  }

  public static boolean isPageRankWarmStart(Map<String, String> options) {
    return PAGERANK_WARM_START.equals(options.get(OPTION));
  }
}
