package io.stagger.formats;

import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;

/** What a column's name says about its purpose. */
public enum ColumnNames {
  SOURCE(".*\\b@?(source|src|from|start)(s|@*)\\b.*"),
  TARGET(".*\\b@?(target|tgt|dst|dest|destination|to|end)(s|@*)\\b.*"),
  /** Too weak to reorder columns, but enough to question their order. */
  LIKELY_SOURCE("(.* )?(sender|citing|caller|follower|payer|referr?er|row)( .*|id)?"),
  LIKELY_TARGET("(.* )?(receiver|recipient|cited|callee|followe[de]|payee|col)( .*|id)?"),
  /** The id of a vertex. */
  ID("(.* )?id|@(id)?"),
  VALUE("(.* )?(weight|value|(page)?rank|score|count|degree|freq(uency)?)s? ?"),
  /** The id or the label of a point. */
  KEY(
      "(.* )?((@|customer|client|account|product|item|order|session|row|object|u)?id"
          + "|idx|index|sku|label|class|target|cluster)s?"),
  /** A name that is far more common in a header than as an id. */
  USUAL("(?=.*\\S)(source|src|from|target|dst|dest|destination|to)? ?@? ?(id|name)?"),
  /** A name such as {@code V1} or {@code _c0}, which only states a position. */
  NUMBERED("\\D*\\d{1,9}");

  private static final String NOUN = "(id|ip|node|vertex|page|url|host|domain|user)";
  private static final Pattern WORD_BOUNDARY = Pattern.compile("[ _.:()-]|(?<=\\p{Ll})(?=\\p{Lu})");

  /** Two lines with a common prefix or suffix, or with a number after the same text. */
  private static final Pattern PAIR =
      Pattern.compile("(...).*\n\\1.*|.*(..)\n.*\\2|(\\D*)\\d+\n\\3\\d+");

  private static final Pattern DIRECTED_PAIR =
      Pattern.compile(
          "(?i)(.*)(?:source|src|from)(.*)\n\\1(?:target|tgt|dst|dest|destination|to)\\2");

  private final Pattern pattern;

  /** {@code regex} matches lower-case words with spaces between them. Its {@code @} is a noun. */
  ColumnNames(String regex) {
    pattern = Pattern.compile(regex.replace("@", NOUN));
  }

  public boolean matchesName(String name) {
    return name.length() <= 100 && pattern.matcher(separateWords(name)).matches();
  }

  private static String separateWords(String name) {
    return WORD_BOUNDARY.matcher(name).replaceAll(" ").toLowerCase(Locale.ROOT);
  }

  /**
   * Returns whether {@code words} are more probably column names than prose, as {@code src dst},
   * {@code score id} and {@code x y z} are.
   */
  public static boolean areRecognizedNames(List<String> words) {
    if (words.isEmpty() || words.stream().anyMatch(word -> word.contains(" "))) {
      return false;
    }
    List<String> ids = words.stream().filter(word -> !VALUE.matchesName(word)).toList();
    return words.stream().limit(2).allMatch(USUAL::matchesName)
        || words.stream().allMatch(word -> word.matches("(?i)id|\\p{L}\\d*"))
        || (words.size() == 2 && ID.matchesAnyName(words) && VALUE.matchesAnyName(words))
        || (ids.size() == 2 && hasSourceAndTarget(ids));
  }

  private static boolean hasSourceAndTarget(List<String> pair) {
    return (SOURCE.matchesAnyName(pair) && TARGET.matchesAnyName(pair))
        || (LIKELY_SOURCE.matchesAnyName(pair) && LIKELY_TARGET.matchesAnyName(pair))
        || isSourceAndTarget(pair.getFirst(), pair.getLast())
        || isSourceAndTarget(pair.getLast(), pair.getFirst());
  }

  public boolean matchesAnyName(List<String> names) {
    return names.stream().anyMatch(this::matchesName);
  }

  /** Returns whether two names differ only in their direction, as {@code srcaddr,dstaddr} do. */
  public static boolean isSourceAndTarget(String source, String target) {
    return source.length() + target.length() <= 200
        && DIRECTED_PAIR.matcher(source + "\n" + target).matches();
  }

  /**
   * Returns whether two names are alike, as {@code u,v}, {@code V1,V2} and {@code a_id,b_id} are.
   */
  public static boolean isPair(String first, String second) {
    return PAIR.matcher(separateWords(first) + "\n" + separateWords(second)).matches()
        || (first.length() == 1 && second.length() == 1 && second.charAt(0) == first.charAt(0) + 1)
        || (LIKELY_SOURCE.matchesName(first) && LIKELY_TARGET.matchesName(second));
  }

  /**
   * Returns whether two names differ only in their numbers, and the first has the higher one. Bare
   * numbers other than those of pandas, such as counts, state no order.
   */
  public static boolean isDescending(String first, String second) {
    return NUMBERED.matchesName(first)
        && (first.equals("1") || !Character.isDigit(first.charAt(0)))
        && NUMBERED.matchesName(second)
        && first.replaceAll("\\d", "").equals(second.replaceAll("\\d", ""))
        && Integer.parseInt(first.replaceAll("\\D", ""))
            > Integer.parseInt(second.replaceAll("\\D", ""));
  }
}
