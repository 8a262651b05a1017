package io.stagger.formats.point;

import io.stagger.api.StaggerException;
import io.stagger.formats.FileHead;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The names of the coordinates in the description of a schema, which {@code job.json} keeps. */
public final class CoordinateNames {
  /**
   * The key of the fingerprint that has the schema of the job that computed a job's centroids. An
   * input option would change the identity of repeated jobs.
   */
  public static final String CENTROID_FINGERPRINT = "centroidColumns";

  private static final String PREFIX = "coordinates = columns ";
  private static final int MAX_LENGTH = 4096;

  /** Precedes the digests that stand for names which are too long, or have a comma. */
  private static final String DIGEST_PREFIX = "digests: ";

  private static final int DIGEST_LENGTH = 36;

  /** Group 1 has names or positions, and group 2 the names of those positions. */
  private static final Pattern DESCRIPTION =
      Pattern.compile(PREFIX + "(\\S+?)(?: \\((.*?)\\))?(?:, id = column .*)?");

  private CoordinateNames() {}

  static String describeColumns(FileHead head, List<Integer> coordinates) {
    String selection = head.formatSelection(coordinates);
    if (head.header() != FileHead.Header.DECLARED || coordinates.size() < 2) {
      return PREFIX + selection;
    }
    List<String> names = coordinates.stream().map(head.listNames()::get).toList();
    String text = String.join(",", names);
    if (text.equals(selection)) {
      return PREFIX + selection;
    }
    boolean hasPlainNames =
        text.length() <= MAX_LENGTH
            && names.stream().allMatch(name -> name.matches("[^,\\p{Cc}]+"));
    return "%s%s (%s)"
        .formatted(PREFIX, selection, hasPlainNames ? text : DIGEST_PREFIX + computeDigests(names));
  }

  /** Returns the names that {@code description} states, or an empty list. */
  public static List<String> parseNames(String description) {
    Matcher matcher = DESCRIPTION.matcher(description);
    if (!matcher.matches()) {
      return List.of();
    }
    if (matcher.group(2) != null) {
      return matcher.group(2).startsWith(DIGEST_PREFIX)
          ? List.of()
          : List.of(matcher.group(2).split(","));
    }
    List<String> names = List.of(matcher.group(1).split(","));
    return names.stream().anyMatch(name -> name.matches("\\d.*")) ? List.of() : names;
  }

  /** Returns whether {@code description} states names, or their digests. */
  public static boolean hasNames(String description) {
    return findDigests(description).isPresent();
  }

  /**
   * Returns a description with the same order of names, which it must have, and a bounded length.
   */
  public static String limitLength(String description) {
    return description.length() <= 2 * MAX_LENGTH
        ? description
        : "%s... (%s%s)".formatted(PREFIX, DIGEST_PREFIX, findDigests(description).orElseThrow());
  }

  /** Throws if the two descriptions have the same names at different positions. */
  public static void checkCentroidOrder(String centroidDescription, String pointDescription) {
    String expected = findDigests(centroidDescription).orElse("");
    String actual = findDigests(pointDescription).orElse("");
    if (!actual.equals(expected) && actual.regionMatches(0, expected, 0, DIGEST_LENGTH)) {
      throw StaggerException.invalidInput(
          "the points have the columns of the centroids in another order; select the points' columns in the order of the centroids' input, or the centroids' columns by their positions");
    }
    checkSharedNames(parseNames(centroidDescription), parseNames(pointDescription));
  }

  /** Throws if a match by position would pair a name that both lists have with another one. */
  public static void checkSharedNames(List<String> centroidNames, List<String> pointNames) {
    Map<String, Integer> indexesByName = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
    centroidNames.forEach(name -> indexesByName.put(name, centroidNames.indexOf(name)));
    for (int index = 0; index < Math.min(pointNames.size(), centroidNames.size()); index++) {
      String name = pointNames.get(index);
      if (!name.equalsIgnoreCase(centroidNames.get(index)) && indexesByName.containsKey(name)) {
        throw StaggerException.invalidInput(
            "'%.60s' is coordinate %d of the points, but %d of the centroids; select the points' columns in the order of the centroids' input, or the centroids' columns by their positions"
                .formatted(name, index + 1, indexesByName.get(name) + 1));
      }
    }
  }

  private static Optional<String> findDigests(String description) {
    Matcher matcher = DESCRIPTION.matcher(description);
    if (matcher.matches()
        && matcher.group(2) != null
        && matcher.group(2).startsWith(DIGEST_PREFIX)) {
      return Optional.of(matcher.group(2).substring(DIGEST_PREFIX.length()));
    }
    List<String> names = parseNames(description);
    return names.size() < 2 ? Optional.empty() : Optional.of(computeDigests(names));
  }

  /**
   * Returns those of the set and of the order. Letter case counts only where it tells names apart.
   */
  private static String computeDigests(List<String> names) {
    List<String> lowerNames = names.stream().map(name -> name.toLowerCase(Locale.ROOT)).toList();
    List<String> keys = Set.copyOf(lowerNames).size() == names.size() ? lowerNames : names;
    return computeDigest(keys.stream().sorted().toList()) + " " + computeDigest(keys);
  }

  private static UUID computeDigest(List<String> names) {
    return UUID.nameUUIDFromBytes(String.join("\0", names).getBytes(StandardCharsets.UTF_8));
  }
}
