package io.stagger.formats.s3;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.stagger.formats.store.StagingArea;
import io.stagger.formats.store.StoreRequest;
import io.stagger.formats.store.TargetState;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.S3Response;

/**
 * A hidden prefix inside the target. S3 has no rename, so an {@link S3Publication} copies it.
 *
 * <p>A late {@code PutObject} or {@code CopyObject} could recreate a deleted object, or replace a
 * backup. So every object here is written by a multipart upload, which completes at most once.
 */
final class S3StagingArea implements StagingArea {
  private static final String STAGING_PREFIX = "_stagger-staging-";
  private static final Pattern STAGED_NAME = Pattern.compile(STAGING_PREFIX + "([^/]+)/.*");
  private static final Pattern STAGING_KEY = Pattern.compile("(.*/)?" + STAGING_PREFIX + "[^/]+");

  /** Is written before all other objects and deleted before them, so it proves them whole. */
  static final String INTACT_NAME = "intact";

  private interface ObjectWriter {
    S3Response writeObject(S3Client client, S3MultipartUpload.StartCheck check) throws IOException;
  }

  private final S3Objects objects;
  private final S3Writes writes;
  private final S3Location target;
  private final String token;
  private final S3Location directory;

  /** Whether a publication has deleted the objects, or still needs them. */
  private boolean hasEnded;

  S3StagingArea(S3Objects objects, S3Location target, String token) {
    this.objects = objects;
    this.target = target;
    this.token = token;
    writes = new S3Writes(objects);
    directory = target.resolveName(STAGING_PREFIX + token);
  }

  /** Returns the token of the staging area that has {@code name}, which is relative to a target. */
  static Optional<String> findToken(String name) {
    Matcher matcher = STAGED_NAME.matcher(name);
    return matcher.matches() ? Optional.of(matcher.group(1)) : Optional.empty();
  }

  /** Uploads {@code file} as {@code name} of the content of {@code directory}. */
  static void uploadContent(S3Objects objects, S3Location directory, String name, Path file)
      throws IOException {
    S3Location object = directory.resolveName(CONTENT_DIRECTORY).resolveName(name);
    // A caller of the HTTP API may stage in a prefix of its own.
    if (!STAGING_KEY.matcher(directory.key()).matches()) {
      objects.putObject(object, file);
      return;
    }
    writeObject(
        objects,
        directory,
        object,
        (client, check) ->
            new S3MultipartUpload(client, object, Files.size(file)).uploadFile(file, check));
  }

  /** Writes {@code text} to {@code object}, which is in this staging area. */
  void writeText(S3Location object, String text) throws IOException {
    byte[] content = text.getBytes(UTF_8);
    writeObject(
        objects,
        directory,
        object,
        (client, check) ->
            new S3MultipartUpload(client, object, content.length).uploadBytes(content, check));
  }

  /**
   * Copies {@code source}, which has {@code size} bytes, to {@code object} in this staging area.
   */
  void copyObject(S3Location source, long size, S3Location object) throws IOException {
    writeObject(
        objects,
        directory,
        object,
        (client, check) -> new S3MultipartUpload(client, object, size).copyObject(source, check));
  }

  /**
   * Returns only if {@code object} was complete before {@link #delete} started. The upload
   * continues only if it was created before then, so that method finds and aborts it, or finds its
   * object.
   */
  private static void writeObject(
      S3Objects objects, S3Location directory, S3Location object, ObjectWriter writer)
      throws IOException {
    try {
      objects.sendRequest(
          client -> writer.writeObject(client, () -> checkIntact(objects, directory)));
    } catch (IOException e) {
      checkIntact(objects, directory);
      throw e;
    }
    // The credentials of the publisher may not allow it to abort uploads.
    if (!isIntact(objects, directory)) {
      new S3Writes(objects).deleteObject(object);
      throw createOverlapError();
    }
  }

  private static boolean isIntact(S3Objects objects, S3Location directory) throws IOException {
    return objects.findObject(directory.resolveName(INTACT_NAME)).isPresent();
  }

  private static void checkIntact(S3Objects objects, S3Location directory) throws IOException {
    if (!isIntact(objects, directory)) {
      throw createOverlapError();
    }
  }

  static IOException createOverlapError() {
    return new IOException("another export wrote to this location at the same time");
  }

  S3Location getTarget() {
    return target;
  }

  String getToken() {
    return token;
  }

  S3Location resolveName(String name) {
    return directory.resolveName(name);
  }

  void checkIntact() throws IOException {
    checkIntact(objects, directory);
  }

  @Override
  public String getLocation() {
    return directory.toString();
  }

  @Override
  public TargetState observeTarget() throws IOException {
    return S3TargetState.observePrefix(writes, target);
  }

  /** Changes nothing, since only revoking the owner of the claim would permit that. */
  @Override
  public Optional<String> recoverOutput() throws IOException {
    S3Location claimLocation = target.resolveName(PublicationClaim.FILE_NAME);
    if (objects.findObject(claimLocation).isEmpty()) {
      return Optional.empty();
    }
    var claim =
        PublicationClaim.parse(
            writes.readText(claimLocation).map(S3Writes.Version::text).orElse(""));
    S3Location content =
        target.resolveName(STAGING_PREFIX + claim.owner()).resolveName(CONTENT_DIRECTORY);
    return claim.replacedJobFile() != null
            && objects.findObject(content.resolveName(MARKER_NAME)).isPresent()
            && objects.findObject(target.resolveName(MARKER_NAME)).isEmpty()
        ? Optional.of(content.toString())
        : Optional.empty();
  }

  /**
   * Throws if {@code location} is in staged content whose listing may have been incomplete. Its
   * {@code job.json} is written after, and deleted before, all other files.
   */
  static void checkListedContent(S3Objects objects, String location) throws IOException {
    Matcher content = S3_CONTENT_PATH.matcher(location);
    if (content.find()) {
      S3Location jobFile =
          S3Location.parse(location.substring(0, content.end())).resolveName(MARKER_NAME);
      if (objects.findObject(jobFile).isEmpty()) {
        throw new IOException("the staged output is incomplete: %s is missing".formatted(jobFile));
      }
    }
  }

  @Override
  public List<String> listContentFiles() throws IOException {
    return List.copyOf(listContentSizes().keySet());
  }

  Map<String, Long> listContentSizes() throws IOException {
    return S3TargetState.listSizes(objects, resolveName(CONTENT_DIRECTORY));
  }

  @Override
  public boolean create() throws IOException {
    if (objects.hasObjectsBelow(directory)) {
      return false;
    }
    objects.sendRequest(client ->
        new S3MultipartUpload(client, resolveName(INTACT_NAME), 0)
            .uploadBytes(new byte[0], () -> {}));
    return true;
  }

  @Override
  public void writeMarker(byte[] json) throws IOException {
    writeText(
        resolveName(CONTENT_DIRECTORY).resolveName(MARKER_NAME),
        S3Replacement.makeUnique(new String(json, UTF_8)));
  }

  /** Neither an interrupt nor the shutdown of the JVM ends a publication that has started. */
  @Override
  public void replaceTarget(TargetCheck check) throws IOException {
    CompletableFuture<Boolean> ended = new CompletableFuture<>();
    Thread shutdownHook = new Thread(ended::join, "s3-publication-shutdown");
    try {
      Runtime.getRuntime().addShutdownHook(shutdownHook);
    } catch (IllegalStateException e) {
      throw new InterruptedIOException("the process is shutting down");
    }
    try {
      CompletableFuture.runAsync(
              () -> publishContent(check), Thread.ofPlatform().name("s3-publication")::start)
          .join();
    } catch (CompletionException e) {
      switch (e.getCause()) {
        case UncheckedIOException cause -> throw cause.getCause();
        case RuntimeException cause -> throw cause;
        case Error cause -> throw cause;
        case null, default -> throw e;
      }
    } finally {
      ended.complete(true);
      try {
        Runtime.getRuntime().removeShutdownHook(shutdownHook);
      } catch (IllegalStateException ignored) {
        // The hook is running, and now ends.
      }
    }
  }

  private void publishContent(TargetCheck check) {
    var publication = new S3Publication(writes, this);
    try {
      try {
        publication.replaceTarget(check);
      } finally {
        hasEnded = publication.needsStagingArea();
      }
      delete();
      hasEnded = true;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public void delete() throws IOException {
    if (!hasEnded) {
      writes.deleteObject(resolveName(INTACT_NAME));
      // Without this file, no reader takes the rest of the content for a whole output.
      writes.deleteObject(resolveName(CONTENT_DIRECTORY).resolveName(MARKER_NAME));
      writes.abortUploads(directory.bucket(), writes.listUploadsBelow(directory));
      StoreRequest.sendConcurrently(
          List.copyOf(S3TargetState.listSizes(objects, directory).keySet()),
          name -> writes.deleteObject(resolveName(name)));
    }
  }
}
