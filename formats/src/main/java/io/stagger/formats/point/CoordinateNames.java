package io.stagger.formats.point;

import io.stagger.formats.FileHead;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The names of the coordinates in the description of a schema, which {@code job.json} keeps. */
public final class CoordinateNames {
  private static final String PREFIX = "coordinates = columns ";
  private static final int MAX_LENGTH = 4096;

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
    boolean addsNames =
        !text.equals(selection)
            && text.length() <= MAX_LENGTH
            && names.stream().allMatch(name -> name.matches("[^,\\p{Cc}]+"));
    return PREFIX + selection + (addsNames ? " (" + text + ")" : "");
  }

  /** Returns the names that {@code description} states, or an empty list. */
  public static List<String> parseNames(String description) {
    Matcher matcher = DESCRIPTION.matcher(description);
    if (!matcher.matches()) {
      return List.of();
    }
    if (matcher.group(2) != null) {
      return List.of(matcher.group(2).split(","));
    }
    List<String> names = List.of(matcher.group(1).split(","));
    return names.stream().anyMatch(name -> name.matches("\\d.*")) ? List.of() : names;
  }
}
