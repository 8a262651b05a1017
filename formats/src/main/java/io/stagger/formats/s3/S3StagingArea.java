package io.stagger.formats.s3;

import io.stagger.formats.store.StagingArea;
import io.stagger.formats.store.StoreRequest;
import java.io.IOException;
import java.util.List;
import java.util.Set;

/**
 * A hidden prefix inside the target. S3 has no rename, so publication copies the objects on the
 * server. The marker file is deleted first and copied last.
 */
final class S3StagingArea implements StagingArea {
  private static final String STAGING_PREFIX = "_stagger-staging-";

  /**
   * Exists during publication. It lets a later export replace what an interrupted one left, so no
   * other program may use this name.
   */
  private static final String INCOMPLETE_NAME = "_stagger-incomplete";

  /** Exists in a staging area until another export starts to delete that area. */
  private static final String INTACT_NAME = "intact";

  private final S3Objects objects;
  private final S3Location target;
  private final S3Location directory;

  S3StagingArea(S3Objects objects, S3Location target, String token) {
    this.objects = objects;
    this.target = target;
    directory = target.resolveName(STAGING_PREFIX + token);
  }

  @Override
  public String getLocation() {
    return directory.toString();
  }

  @Override
  public List<String> listTargetNames() throws IOException {
    List<String> names = listNames(target);
    return names.contains(INCOMPLETE_NAME) && !names.contains(MARKER_NAME) ? List.of() : names;
  }

  @Override
  public List<String> listUnstagedFiles() throws IOException {
    Set<String> contentNames = Set.copyOf(listNames(directory.resolveName(CONTENT_DIRECTORY)));
    return excludeName(listNames(target), INCOMPLETE_NAME).stream()
        .filter(name -> !contentNames.contains(name))
        .toList();
  }

  @Override
  public boolean create() throws IOException {
    boolean exists = objects.hasObjectsBelow(directory);
    objects.putEmptyObject(directory.resolveName(INTACT_NAME));
    return !exists;
  }

  @Override
  public void replaceTarget() throws IOException {
    S3Location content = directory.resolveName(CONTENT_DIRECTORY);
    StoreRequest<String> copy =
        name -> objects.copyObject(content.resolveName(name), target.resolveName(name));
    StoreRequest<String> delete = name -> objects.deleteObject(target.resolveName(name));
    List<String> contentNames = listNames(content);
    checkIntact();
    deleteOtherStagingAreas();
    checkIntact();
    objects.putEmptyObject(target.resolveName(INCOMPLETE_NAME));
    delete.send(MARKER_NAME);
    StoreRequest.sendConcurrently(excludeName(listNames(target), INCOMPLETE_NAME), delete);
    StoreRequest.sendConcurrently(excludeName(contentNames, MARKER_NAME), copy);
    checkIntact();
    copy.send(MARKER_NAME);
    delete.send(INCOMPLETE_NAME);
  }

  /** Removes what killed clients left, and makes a concurrent export to the target fail. */
  private void deleteOtherStagingAreas() throws IOException {
    List<String> keys =
        objects.listObjectsBelow(target).stream()
            .map(entry -> entry.location().key())
            .filter(key ->
                key.startsWith(target.getPrefix() + STAGING_PREFIX)
                    && !key.startsWith(directory.getPrefix()))
            .toList();
    StoreRequest<String> delete = key -> objects.deleteObject(new S3Location(target.bucket(), key));
    StoreRequest.sendConcurrently(
        keys.stream().filter(key -> key.endsWith("/" + INTACT_NAME)).toList(), delete);
    StoreRequest.sendConcurrently(keys, delete);
  }

  private void checkIntact() throws IOException {
    if (objects.findObject(directory.resolveName(INTACT_NAME)).isEmpty()) {
      throw new IOException("another export wrote to this location at the same time");
    }
  }

  @Override
  public void delete() throws IOException {
    StoreRequest.sendConcurrently(
        listNames(directory), name -> objects.deleteObject(directory.resolveName(name)));
  }

  private List<String> listNames(S3Location parent) throws IOException {
    return objects.listObjectsBelow(parent).stream()
        .map(entry -> entry.location().key().substring(parent.getPrefix().length()))
        .filter(name -> !name.startsWith(STAGING_PREFIX))
        .toList();
  }

  private static List<String> excludeName(List<String> names, String excludedName) {
    return names.stream().filter(name -> !name.equals(excludedName)).toList();
  }
}
