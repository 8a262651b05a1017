package io.stagger.formats.store;

import java.nio.file.FileSystems;
import java.nio.file.Path;
import java.nio.file.PathMatcher;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Selects the files below a directory: those that match a glob and are neither hidden nor
 * documentation.
 */
public final class NameFilter {
  /** The file that lists all files of its directory. */
  public static final String MANIFEST_NAME = "_MANIFEST";

  /** The file that lists those of one producer: group 1 is its index, and group 2 their count. */
  public static final Pattern SHARD_MANIFEST_NAME =
      Pattern.compile(MANIFEST_NAME + "-(\\d{1,9})-of-(\\d{1,9})");

  /** The staging directories of Hadoop, of Hive, of Spark's partition overwrite, and of S3A. */
  private static final Pattern UNCOMMITTED_NAME =
      Pattern.compile("_temporary|\\.(hive|spark)-staging.*|__magic.*");

  /** Hidden names that hold no rows: markers, descriptions, and the state of other programs. */
  private static final Pattern METADATA_NAME =
      Pattern.compile(
          "(?i)[._]+(success|done|manifest|generation|readme|license|schema|(common_)?metadata)([._-].*)?"
              + "|_(started|committed)_.*|_logs|_INODE|__MACOSX|__pycache__"
              + "|[._].*\\.(crc|md5|sha\\d*|json|ya?ml|xml|md|log|lock|py|sh|sw[op])"
              + "|\\.(_|#|~lock|git|hg|svn|dvc|nfs|trash|stagger|pig_).*"
              + "|\\.(DS_Store|directory|keep|ipynb_checkpoints|Rhistory|RData|Rproj\\.user|idea|vscode|v?env|cache|snapshots?|zfs)");

  /**
   * The files that describe a published data set, such as KONECT's {@code README.NAME}. A directory
   * with such a name is listed, and so is a file with the suffix of a data format.
   */
  private static final Pattern DOCUMENTATION_NAME =
      Pattern.compile(
          "README(\\.(?!([ct]sv|json|jsonl|ndjson|parquet|arrow|feather|npy|gz|zst|bz2)$)\\w+)?|(?i:readme(\\.(md|rst|txt))?)|LICEN[CS]E(\\.(md|txt))?");

  /** The name of a file while rsync or Flink writes it. Group 1 is its final name. */
  private static final Pattern TEMPORARY_NAME =
      Pattern.compile("\\.(.+?)\\.(\\p{Alnum}{6}|inprogress.*)");

  private static final Pattern TRANSACTION_MARKER = Pattern.compile("_(started|committed)_\\d+");

  /** Selects all files below a hidden directory, apart from metadata. */
  public static final NameFilter UNCOMMITTED_PARTS = new NameFilter("", _ -> {}, _ -> {}, true);

  private final boolean acceptsUncommitted;
  private final String literalPrefix;
  private final List<PathMatcher> matchersByDepth;
  private final Consumer<Path> onHiddenPath;
  private final Consumer<Path> onDirectory;

  /**
   * {@code onHiddenPath} gets each hidden entry of a directory that is selected as a whole, and
   * each manifest or possibly unfinished write of files that the glob selects.
   */
  public NameFilter(String relativeGlob, Consumer<Path> onHiddenPath) {
    this(relativeGlob, onHiddenPath, _ -> {});
  }

  /** {@code onDirectory} gets the full path of each local directory before it is listed. */
  public NameFilter(String relativeGlob, Consumer<Path> onHiddenPath, Consumer<Path> onDirectory) {
    this(relativeGlob, onHiddenPath, onDirectory, false);
  }

  private NameFilter(
      String relativeGlob,
      Consumer<Path> onHiddenPath,
      Consumer<Path> onDirectory,
      boolean acceptsUncommitted) {
    if (relativeGlob.contains("**")) {
      throw new IllegalArgumentException(
          "a wildcard matches within one name, so '**' would omit other depths; pass the directory, or use '*'");
    }
    this.acceptsUncommitted = acceptsUncommitted;
    this.onHiddenPath = onHiddenPath;
    this.onDirectory = onDirectory;
    literalPrefix = relativeGlob.split("[*?\\[{\\\\]", 2)[0];
    matchersByDepth =
        Arrays.stream(relativeGlob.split("/", -1))
            .filter(component -> !component.isEmpty())
            .map(component -> FileSystems.getDefault().getPathMatcher("glob:" + component))
            .toList();
  }

  /** Returns a filter that selects all files that are not hidden. */
  public static NameFilter createUnrestricted() {
    return new NameFilter("", _ -> {});
  }

  /** Returns disjoint prefixes that cover the relative paths of all accepted or hidden files. */
  public List<String> listPrefixes() {
    if (literalPrefix.isEmpty()) {
      return List.of("");
    }
    return literalPrefix.startsWith("_") || literalPrefix.startsWith(".")
        ? List.of("_", ".")
        : List.of(literalPrefix, "_", ".");
  }

  public boolean acceptsFile(Path relativePath) {
    return (relativePath.getNameCount() >= matchersByDepth.size() || isManifest(relativePath))
        && acceptsDirectory(relativePath)
        && !DOCUMENTATION_NAME.matcher(String.valueOf(relativePath.getFileName())).matches();
  }

  void reportDirectory(Path directory) {
    onDirectory.accept(directory);
  }

  boolean acceptsDirectory(Path relativePath) {
    for (int depth = 0; depth < relativePath.getNameCount(); depth++) {
      Path name = relativePath.getName(depth);
      boolean isHidden = isHidden(name.toString());
      boolean isInGlob = depth < matchersByDepth.size();
      if (isHidden && (!isInGlob || mayAffectGlob(name, matchersByDepth.get(depth)))) {
        onHiddenPath.accept(relativePath.subpath(0, depth + 1));
      }
      if (isHidden || (isInGlob && !matchersByDepth.get(depth).matches(name))) {
        return false;
      }
    }
    return true;
  }

  private static boolean mayAffectGlob(Path hiddenName, PathMatcher glob) {
    Matcher temporary = TEMPORARY_NAME.matcher(hiddenName.toString());
    return isUncommittedDirectory(hiddenName)
        || isManifest(hiddenName)
        || TRANSACTION_MARKER.matcher(hiddenName.toString()).matches()
        || (temporary.matches() && glob.matches(Path.of(temporary.group(1))));
  }

  /** Returns whether the last name of {@code path} is that of a manifest or a shard manifest. */
  public static boolean isManifest(Path path) {
    return path.endsWith(MANIFEST_NAME)
        || SHARD_MANIFEST_NAME.matcher(String.valueOf(path.getFileName())).matches();
  }

  /** Returns whether {@code name} is hidden and is known to hold no rows. */
  public static boolean isMetadata(String name) {
    return METADATA_NAME.matcher(name).matches();
  }

  /** Returns whether the last name of {@code path} is that of a writer's uncommitted parts. */
  public static boolean isUncommittedDirectory(Path path) {
    return UNCOMMITTED_NAME.matcher(String.valueOf(path.getFileName())).matches();
  }

  /** A name such as {@code _day=3} is a partition directory of a table, and holds data. */
  private boolean isHidden(String name) {
    return acceptsUncommitted
        ? isMetadata(name)
        : name.startsWith(".") || (name.startsWith("_") && !name.contains("="));
  }
}
