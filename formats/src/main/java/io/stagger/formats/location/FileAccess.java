package io.stagger.formats.location;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.stagger.api.StaggerException;
import io.stagger.formats.file.ByteSource;
import io.stagger.formats.file.FileFormat;
import io.stagger.formats.file.InputFile;
import io.stagger.formats.file.SourceInputStream;
import io.stagger.formats.s3.S3FileStore;
import io.stagger.formats.s3.S3Location;
import io.stagger.formats.store.FileStore;
import io.stagger.formats.store.LocalFileStore;
import io.stagger.formats.store.NameFilter;
import io.stagger.formats.store.PendingFile;
import io.stagger.formats.store.StagingArea;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Access to the locations below a set of roots. A location is a local path or an {@code s3://} URI.
 * Thread-safe. Every method blocks, and reports a failure as a {@link StaggerException}.
 */
public final class FileAccess {

  private static final Pattern GLOB_COMPONENT = Pattern.compile("(?<![^/])[^/]*[*?\\[{]");

  private static final Pattern URI_SCHEME = Pattern.compile("[A-Za-z][A-Za-z0-9+.-]*://");

  private final FileStore localStore;
  private final FileStore s3Store;

  /** Allows the directories and {@code s3://bucket/prefix} URIs in {@code allowedRoots}. */
  public FileAccess(List<String> allowedRoots) {
    this(allowedRoots, List.of());
  }

  /** Also excludes {@code protectedDirectories}, such as a node's credentials, from the roots. */
  public FileAccess(List<String> allowedRoots, List<Path> protectedDirectories) {
    this(allowedRoots, protectedDirectories, System.getenv());
  }

  /** Takes the S3 settings from {@code environment}. */
  public FileAccess(
      List<String> allowedRoots, List<Path> protectedDirectories, Map<String, String> environment) {
    localStore =
        new LocalFileStore(
            allowedRoots.stream().filter(root -> !isS3Location(root)).map(Path::of).toList(),
            List.copyOf(protectedDirectories));
    s3Store =
        new S3FileStore(
            allowedRoots.stream().filter(FileAccess::isS3Location).map(S3Location::parse).toList(),
            environment);
  }

  /** Allows whatever the process may access, as a client does for its own user. */
  public static FileAccess createUnrestricted() {
    return new FileAccess(List.of("/", S3Location.SCHEME));
  }

  public static boolean isS3Location(String location) {
    return location.startsWith(S3Location.SCHEME);
  }

  /** Returns a user's {@code location} as an {@code s3://} URI or an absolute path. */
  public static String resolveLocation(Path baseDirectory, String location) {
    checkScheme(location);
    return isS3Location(location)
        ? location
        : baseDirectory.resolve(location).toAbsolutePath().toString();
  }

  /** Returns whether {@code location} is {@code directory} or lies below it. Neither need exist. */
  public static boolean containsLocation(String directory, String location) throws IOException {
    if (isS3Location(directory) != isS3Location(location)) {
      return false;
    }
    return isS3Location(location)
        ? S3Location.parse(directory).containsLocation(S3Location.parse(location))
        : Path.of(new File(location).getCanonicalPath())
            .startsWith(new File(directory).getCanonicalPath());
  }

  /** Rejects a URI that would otherwise name a local directory such as {@code s3a:}. */
  private static void checkScheme(String location) {
    if (!isS3Location(location) && URI_SCHEME.matcher(location).lookingAt()) {
      throw StaggerException.invalidInput(
          location + " has an unsupported URI scheme; pass a local path or an s3:// URI");
    }
  }

  /** Returns whether {@code location}, or the directory that its glob starts in, can be listed. */
  public boolean isVisible(String location) {
    try {
      FileStore store = getStore(location);
      int globStart = findGlobStart(location);
      return store.isVisible(location)
          || (globStart >= 0 && store.isVisible(location.substring(0, globStart)));
    } catch (IOException | IllegalArgumentException e) {
      throw InputFile.createReadError(location, e);
    }
  }

  /** Returns whether a local {@code location} is invisible although it may exist. */
  public boolean isForbidden(String location) {
    int globStart = findGlobStart(location);
    return !isS3Location(location)
        && !isVisible(location)
        && !Files.notExists(Path.of(globStart < 0 ? location : location.substring(0, globStart)));
  }

  /**
   * Returns the files of a file, directory tree or glob in name order. Skips names below {@code
   * location} that start with '.' or '_'.
   */
  public List<InputFile> listFiles(String location) {
    if (!isVisible(location)) {
      throw StaggerException.invalidInput(location + " does not exist or is not readable");
    }
    try {
      FileStore store = getStore(location);
      String root = findListingRoot(location);
      Set<Path> hiddenPaths = new TreeSet<>();
      Consumer<Path> onHiddenPath =
          path -> {
            TransactionLogs.checkNotLog(path);
            hiddenPaths.add(path);
          };
      List<InputFile> files =
          store.listFiles(root, new NameFilter(location.substring(root.length()), onHiddenPath));
      new UnfinishedWrites(store, root, files).checkHiddenPaths(hiddenPaths);
      List<InputFile> sorted =
          files.stream().sorted(Comparator.comparing(InputFile::name)).toList();
      if (!sorted.isEmpty() && !sorted.getFirst().name().equals(location)) {
        sorted.forEach(UnfinishedWrites::checkNotTemporary);
        TransactionLogs.checkFiles(store, location, sorted);
      }
      FileFormat.checkNoCompressedCopy(sorted);
      return sorted;
    } catch (IOException | IllegalArgumentException e) {
      throw InputFile.createReadError(location, e);
    }
  }

  /** Returns what the manifest in the directory of {@code location} says of its files. */
  public Optional<InputManifest> findManifest(String location) {
    try {
      String root = findListingRoot(location);
      var filter = new NameFilter(location.substring(root.length()), _ -> {});
      return readManifest(location)
          .map(content ->
              InputManifest.parse(
                      resolveName(root, InputManifest.FILE_NAME), new String(content, UTF_8))
                  .selectFiles(filter, relativeName -> resolveName(root, relativeName)));
    } catch (IOException | IllegalArgumentException e) {
      throw InputFile.createReadError(location, e);
    }
  }

  /** Returns the content of the manifest in the directory of {@code location}. */
  public Optional<byte[]> readManifest(String location) {
    try {
      String root = findListingRoot(location);
      String name = resolveName(root, InputManifest.FILE_NAME);
      FileStore store = getStore(name);
      if (!store.isVisible(name)) {
        return Optional.empty();
      }
      var filter = new NameFilter(location.substring(root.length()), _ -> {});
      InputFile file =
          store.listFiles(name, filter).stream()
              .filter(found -> found.name().equals(name))
              .findAny()
              .orElseThrow(() -> StaggerException.invalidInput(name + " is not a regular file"));
      try (ByteSource source = file.opener().open()) {
        return Optional.of(new SourceInputStream(source).readAllBytes());
      }
    } catch (IOException | IllegalArgumentException e) {
      throw InputFile.createReadError(location, e);
    }
  }

  /** Removes the glob, if any, from the end of {@code location}. */
  private String findListingRoot(String location) throws IOException {
    int globStart = findGlobStart(location);
    return globStart < 0 || getStore(location).isVisible(location)
        ? location
        : location.substring(0, globStart);
  }

  static String resolveName(String directory, String relativeName) {
    return isS3Location(directory)
        ? directory.replaceFirst("/*$", "/") + relativeName
        : Path.of(directory, relativeName).toString();
  }

  /** Returns 0 for an S3 object, whose fingerprint covers all of its content. */
  public long getModifiedNanos(InputFile file) {
    try {
      return isS3Location(file.name())
          ? 0
          : Files.getLastModifiedTime(Path.of(file.name())).to(TimeUnit.NANOSECONDS);
    } catch (IOException e) {
      throw InputFile.createReadError(file.name(), e);
    }
  }

  /** Returns a file that another process has listed. Does not block. */
  public InputFile getFile(String name, long size, int fingerprint) {
    return new InputFile(
        name, size, fingerprint, () -> getStore(name).openFile(name, size, fingerprint));
  }

  /** Returns whether this process can add files to the location of a {@link StagingArea}. */
  public boolean isWritable(String stagingLocation) throws IOException {
    return getStore(stagingLocation).isWritable(stagingLocation);
  }

  /** Starts the file {@code name}, which has at most one directory, of a staging area's content. */
  public PendingFile createFile(String stagingLocation, String name) throws IOException {
    return getStore(stagingLocation).createFile(stagingLocation, name);
  }

  /**
   * Returns the staging area of {@code targetLocation} named by {@code token}, without creating it.
   */
  public StagingArea getStagingArea(String targetLocation, String token) throws IOException {
    return getStore(targetLocation).getStagingArea(targetLocation, token);
  }

  private static int findGlobStart(String location) {
    Matcher matcher = GLOB_COMPONENT.matcher(location);
    return matcher.find() ? matcher.start() : -1;
  }

  private FileStore getStore(String location) {
    checkScheme(location);
    return isS3Location(location) ? s3Store : localStore;
  }
}
