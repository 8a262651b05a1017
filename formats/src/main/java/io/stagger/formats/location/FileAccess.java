package io.stagger.formats.location;

import io.stagger.api.StaggerException;
import io.stagger.formats.file.InputFile;
import io.stagger.formats.s3.S3FileStore;
import io.stagger.formats.s3.S3Location;
import io.stagger.formats.store.FileStore;
import io.stagger.formats.store.LocalFileStore;
import io.stagger.formats.store.NameFilter;
import io.stagger.formats.store.PendingFile;
import io.stagger.formats.store.StagingArea;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.InvalidPathException;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Access to the locations below a set of roots. A location is a local path or an {@code s3://} URI.
 * Thread-safe. Every method blocks, and reports a failure as a {@link StaggerException}.
 */
public final class FileAccess {

  private static final Pattern GLOB_COMPONENT = Pattern.compile("(?<![^/])[^/]*[*?\\[{][^/]*");

  private static final Pattern URI_SCHEME = Pattern.compile("[A-Za-z][A-Za-z0-9+.-]*://");

  private final LocalFileStore localStore;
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
        : resolveRealPath(location).startsWith(resolveRealPath(directory));
  }

  /**
   * Resolves the symbolic links in the longest existing prefix of the local {@code location}. The
   * remainder may be a glob that exceeds the file system's maximum name length.
   */
  public static Path resolveRealPath(String location) throws IOException {
    try {
      Path path = Path.of(location).toAbsolutePath();
      Path prefix = path;
      while (!Files.exists(prefix) && prefix.getParent() != null) {
        prefix = prefix.getParent();
      }
      String remainder = path.toString().substring(prefix.toString().length());
      return Path.of(prefix.toFile().getCanonicalPath(), remainder).normalize();
    } catch (InvalidPathException e) {
      throw new IOException(e.getReason(), e);
    }
  }

  /** See {@link LocalFileStore#resolveLinksBelowRoot}. */
  public Path resolveLinksBelowRoot(Path path) throws IOException {
    return localStore.resolveLinksBelowRoot(path);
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
      return getStore(location).isVisible(findListingRoot(location));
    } catch (IOException | IllegalArgumentException e) {
      throw InputFile.createReadError(location, e);
    }
  }

  /** Returns whether a local {@code location} is invisible although it may exist. */
  public boolean isForbidden(String location) {
    return findForbiddenRoot(location).isPresent();
  }

  /** Returns {@code location} without its glob, if it {@link #isForbidden is forbidden}. */
  public Optional<Path> findForbiddenRoot(String location) {
    try {
      return isS3Location(location) || isVisible(location)
          ? Optional.empty()
          : Optional.of(Path.of(findListingRoot(location))).filter(root -> !Files.notExists(root));
    } catch (IOException e) {
      throw InputFile.createReadError(location, e);
    }
  }

  /**
   * Returns the files of a file, directory tree or glob in name order. Skips names below {@code
   * location} that start with '.' or '_'.
   */
  public List<InputFile> listFiles(String location) {
    return createListing(location, FileCount.UNSTATED, _ -> {}).getFiles();
  }

  /** See {@link LocalFileStore#listFileNames}. {@code location} is local, and may be a glob. */
  public List<String> listFileNames(String location, Consumer<Path> onDirectory) {
    try {
      String root = findListingRoot(location);
      return localStore.listFileNames(
          root, new NameFilter(location.substring(root.length()), _ -> {}, onDirectory));
    } catch (IOException | IllegalArgumentException e) {
      throw InputFile.createReadError(location, e);
    }
  }

  /** Like {@link #listFiles}, for an input that this process alone reads in full. */
  public List<InputFile> listCompleteInput(String location) {
    return listCompleteInput(location, FileCount.UNSTATED);
  }

  /** An exact {@code fileCount} excuses the files that a manifest lists and the location lacks. */
  public List<InputFile> listCompleteInput(String location, FileCount fileCount) {
    LocationListing listing = listLocation(location, fileCount, _ -> {});
    listing.checkManifests();
    return listing.getFiles().stream()
        .map(file -> {
          long listedNanos = getModifiedNanos(file);
          long changedNanos = UnmodifiedSource.getChangedNanos(file.name());
          return UnmodifiedSource.wrapFile(
              file, nanos -> nanos == listedNanos, nanos -> nanos == changedNanos, () -> {});
        })
        .toList();
  }

  /** Returns the files of {@link #listFiles} and their manifests, for a job that reads the rows. */
  public LocationListing listLocation(String location) {
    return listLocation(location, _ -> {});
  }

  /** Also passes each local directory to {@code onDirectory}, before it lists its entries. */
  public LocationListing listLocation(String location, Consumer<Path> onDirectory) {
    return listLocation(location, FileCount.UNSTATED, onDirectory);
  }

  /** The caller must compare {@code fileCount} with the files of all machines. */
  public LocationListing listLocation(
      String location, FileCount fileCount, Consumer<Path> onDirectory) {
    LocationListing listing = createListing(location, fileCount, onDirectory);
    listing.checkNoHiddenLog();
    return listing;
  }

  private LocationListing createListing(
      String location, FileCount fileCount, Consumer<Path> onDirectory) {
    try {
      FileStore store = getStore(location);
      String root = findListingRoot(location);
      if (!store.isVisible(root)) {
        throw StaggerException.invalidInput(location + " does not exist or is not readable");
      }
      return new LocationListing(
          store, root, location.substring(root.length()), fileCount, onDirectory);
    } catch (IOException | IllegalArgumentException e) {
      throw InputFile.createReadError(location, e);
    }
  }

  /**
   * Removes the glob, if any, from the end of {@code location}. It starts at the first name that
   * has a wildcard and does not exist literally, so a directory such as {@code run[1]} is no glob.
   */
  private String findListingRoot(String location) throws IOException {
    Matcher component = GLOB_COMPONENT.matcher(location);
    while (component.find()) {
      String literal = location.substring(0, component.end());
      boolean exists =
          isS3Location(location)
              ? s3Store.isVisible(location)
                  || (!literal.equals(location) && s3Store.isVisible(literal))
              : Files.exists(Path.of(literal), LinkOption.NOFOLLOW_LINKS);
      if (!exists) {
        return location.substring(0, component.start());
      }
    }
    return location;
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

  private FileStore getStore(String location) {
    checkScheme(location);
    return isS3Location(location) ? s3Store : localStore;
  }
}
