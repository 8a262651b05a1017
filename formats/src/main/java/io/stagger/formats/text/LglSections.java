package io.stagger.formats.text;

import io.stagger.formats.Delimiter;
import io.stagger.formats.ReadOptions;
import io.stagger.formats.StringIdRules;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;

/** Finds the comments with which LGL names the source of the targets and weights below them. */
final class LglSections {
  private static final Pattern SOURCE = Pattern.compile("# \\S+");

  private final List<String> leadingComments;
  private final boolean hasSourceOfTargetType;
  private final boolean mayBeLgl;

  /** {@code rows} are the first ones below {@code leadingComments}. */
  LglSections(List<String> leadingComments, List<Fields> rows) {
    this.leadingComments = leadingComments;
    boolean startsWithSource =
        !leadingComments.isEmpty() && leadingComments.stream().allMatch(SOURCE.asMatchPredicate());
    hasSourceOfTargetType =
        startsWithSource
            && (!Numbers.classifyColumn(rows, 0).isNumeric()
                || StringIdRules.INTEGER.matcher(leadingComments.getLast().substring(2)).matches());
    mayBeLgl = startsWithSource && rows.stream().allMatch(this::mayBeTarget);
  }

  /** LGL's writers put a space before a weight, and its readers also accept a tab. */
  private boolean mayBeTarget(Fields row) {
    return row.getTrimmedCount() < 2
        || (row.getTrimmedCount() == 2
            && (row.getDelimiter() == Delimiter.SPACE
                || (row.getDelimiter() == Delimiter.TAB && hasSourceOfTargetType))
            && Numbers.classifyField(row, 1).isNumeric());
  }

  /** Returns an error message if {@code comment}, which {@code lines} has passed, may be one. */
  Optional<String> describeSection(String comment, LineBuffer lines, ReadOptions options) {
    boolean startsSection =
        mayBeLgl
            && options.hasComments() == null
            && SOURCE.matcher(comment).matches()
            && !leadingComments.contains(comment)
            && (hasSourceOfTargetType || lines.isBeforeInteger());
    return startsSection
        ? Optional.of(
            "%s may name the source of the lines below it in %s, or pass %s if each of those lines has its own source"
                .formatted(
                    StringIdRules.quoteId(comment),
                    UnsupportedText.LGL_PROBLEM,
                    options.formatOption("comments", "true")))
        : Optional.empty();
  }
}
