package io.stagger.formats.store;

import java.nio.file.FileSystems;
import java.nio.file.Path;
import java.nio.file.PathMatcher;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.regex.Pattern;

/** Selects the files below a directory: those that match a glob and are not hidden. */
public final class NameFilter {
  /** The directory in which Hadoop and Spark keep the parts that they have not committed. */
  public static final String UNCOMMITTED_DIRECTORY = "_temporary";

  /** Also the staging directories of Hive, of Spark's partition overwrite, and of S3A. */
  private static final Pattern UNCOMMITTED_NAME =
      Pattern.compile(UNCOMMITTED_DIRECTORY + "|\\.(hive|spark)-staging.*|__magic.*");

  /** Selects the parts below an uncommitted directory, whose names may start with '_'. */
  public static final NameFilter UNCOMMITTED_PARTS = new NameFilter("", _ -> {}, true);

  private final boolean acceptsUncommitted;
  private final String literalPrefix;
  private final List<PathMatcher> matchersByDepth;
  private final Consumer<Path> onHiddenPath;

  /**
   * {@code onHiddenPath} gets each hidden entry of a directory that is selected as a whole, and
   * each uncommitted directory.
   */
  public NameFilter(String relativeGlob, Consumer<Path> onHiddenPath) {
    this(relativeGlob, onHiddenPath, false);
  }

  private NameFilter(String relativeGlob, Consumer<Path> onHiddenPath, boolean acceptsUncommitted) {
    this.acceptsUncommitted = acceptsUncommitted;
    this.onHiddenPath = onHiddenPath;
    literalPrefix = relativeGlob.split("[*?\\[{\\\\]", 2)[0];
    matchersByDepth =
        Arrays.stream(relativeGlob.split("/", -1))
            .filter(component -> !component.isEmpty())
            .map(component -> FileSystems.getDefault().getPathMatcher("glob:" + component))
            .toList();
  }

  /** Returns the text with which the relative path of every accepted file starts. */
  public String getLiteralPrefix() {
    return literalPrefix;
  }

  public boolean acceptsFile(Path relativePath) {
    return relativePath.getNameCount() >= matchersByDepth.size() && acceptsDirectory(relativePath);
  }

  boolean acceptsDirectory(Path relativePath) {
    for (int depth = 0; depth < relativePath.getNameCount(); depth++) {
      Path name = relativePath.getName(depth);
      boolean isHidden = isHidden(name.toString());
      boolean isInGlob = depth < matchersByDepth.size();
      if (isHidden && (!isInGlob || isUncommittedDirectory(name))) {
        onHiddenPath.accept(relativePath.subpath(0, depth + 1));
      }
      if (isHidden || (isInGlob && !matchersByDepth.get(depth).matches(name))) {
        return false;
      }
    }
    return true;
  }

  /** Returns whether the last name of {@code path} is that of a writer's uncommitted parts. */
  public static boolean isUncommittedDirectory(Path path) {
    return UNCOMMITTED_NAME.matcher(String.valueOf(path.getFileName())).matches();
  }

  /** A name such as {@code _day=3} is a partition directory of a table, and holds data. */
  private boolean isHidden(String name) {
    return name.startsWith(".")
        || (name.startsWith("_") && !name.contains("=") && !acceptsUncommitted);
  }
}
