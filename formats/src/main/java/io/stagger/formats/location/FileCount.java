package io.stagger.formats.location;

import io.stagger.api.StaggerException;
import java.util.Map;

/** The input option with which the user states the number of files, or opts out of evidence. */
public final class FileCount {
  public static final String OPTION = "file-count";
  public static final FileCount UNSTATED = new FileCount(0);

  private static final FileCount ANY = new FileCount(-1);

  private final long value;

  private FileCount(long value) {
    this.value = value;
  }

  /** Reads {@link #OPTION} from the options of one input. */
  public static FileCount parse(Map<String, String> options) {
    String text = options.get(OPTION);
    if (text == null) {
      return UNSTATED;
    }
    if (text.equals("any")) {
      return ANY;
    }
    if (!text.matches("0*[1-9][0-9]{0,17}")) {
      throw StaggerException.invalidInput(
          "--%s must be a positive integer or 'any', but is '%.100s'".formatted(OPTION, text));
    }
    return new FileCount(Long.parseLong(text));
  }

  public boolean isStated() {
    return isAny() || isExact();
  }

  public boolean isAny() {
    return value == ANY.value;
  }

  public boolean isExact() {
    return value > 0;
  }

  /** Returns the number of files, if it {@link #isExact is exact}. */
  public long getValue() {
    return value;
  }
}
