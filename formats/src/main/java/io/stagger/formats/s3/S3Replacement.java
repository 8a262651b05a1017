package io.stagger.formats.s3;

import static io.stagger.formats.store.StagingArea.CONTENT_DIRECTORY;
import static io.stagger.formats.store.StagingArea.MARKER_NAME;
import static io.stagger.formats.store.StagingArea.PART_NAME;
import static io.stagger.formats.store.StoreRequest.sendConcurrently;

import io.stagger.formats.store.StoreRequest;
import java.io.IOException;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The changes to the objects of a prefix, by the owner of its {@link PublicationClaim}.
 *
 * <p>Any request may arrive after another export has taken the claim, and must then be harmless. So
 * every write is a copy from the own staging area, which that export deletes first. Every deletion
 * names a key or an entity tag that no later export uses.
 */
final class S3Replacement {
  private static final String BACKUP_DIRECTORY = "previous";

  /** Precedes the number of a small object with unique content. */
  private static final String TOMBSTONE_PREFIX = "tombstone-";

  private static final String WRITE_PROBE_NAME = "write-probe";

  /** Is deleted before the table markers, so that a late copy cannot recreate one. */
  private static final String MARKER_SOURCE_NAME = "table-marker";

  /** Tells a job that reads only one table that its directory is being changed. */
  private static final Pattern TABLE_MARKER =
      Pattern.compile("[^/]+/" + PublicationClaim.FILE_NAME + "-\\d{18}");

  private static final Pattern SUFFIXED_PART = Pattern.compile("[^/]+/part-\\d{23,}\\.\\w+");

  private final S3Writes writes;
  private final S3StagingArea staging;
  private final S3Location target;
  private final S3Location content;
  private final S3Location backup;
  private final S3Location markerSource;
  private final S3TargetState earlier;
  private final Map<String, Long> contentSizes;

  /** Digits, so that the name of a part stays {@code part-<number>}, in the same order. */
  private final String suffix =
      Long.toString(ThreadLocalRandom.current().nextLong((long) 1e17, (long) 1e18));

  private final List<String> parts;
  private final List<String> arrays;
  private final List<String> tableMarkers;

  private int tombstoneCount;

  /** The tombstone of an attempt that has not confirmed its deletion. */
  private @Nullable S3Location pendingTombstone;

  S3Replacement(
      S3Writes writes,
      S3StagingArea staging,
      S3TargetState earlier,
      Map<String, Long> contentSizes) {
    this.writes = writes;
    this.staging = staging;
    this.earlier = earlier;
    this.contentSizes = contentSizes;
    target = staging.getTarget();
    content = staging.resolveName(CONTENT_DIRECTORY);
    backup = staging.resolveName(BACKUP_DIRECTORY);
    markerSource = staging.resolveName(MARKER_SOURCE_NAME);
    parts = selectNames(contentSizes.keySet(), PART_NAME.asMatchPredicate());
    arrays =
        selectNames(
            contentSizes.keySet(),
            name -> !name.equals(MARKER_NAME) && !PART_NAME.matcher(name).matches());
    tableMarkers =
        Stream.concat(parts.stream(), earlier.sizesByName().keySet().stream())
            .map(PART_NAME::matcher)
            .filter(Matcher::matches)
            .map(part -> part.group(1) + "/" + PublicationClaim.FILE_NAME + "-" + suffix)
            .distinct()
            .toList();
  }

  static boolean isTableMarker(String name) {
    return TABLE_MARKER.matcher(name).matches();
  }

  /** Returns the same JSON with random trailing whitespace, so that its entity tag is unique. */
  static String makeUnique(String json) {
    String bits = Long.toBinaryString(ThreadLocalRandom.current().nextLong());
    return json.stripTrailing() + bits.replace('0', ' ').replace('1', '\t') + "\n";
  }

  /** Stages what {@link #addContent} and {@link #rollBack} need. Does not change the output. */
  void saveBackup() throws IOException {
    staging.writeText(markerSource, "");
    if (earlier.jobFile().isPresent()) {
      staging.writeText(
          backup.resolveName(MARKER_NAME), makeUnique(earlier.jobFile().get().text()));
      sendConcurrently(
          selectNames(arrays, earlier.sizesByName()::containsKey),
          name ->
              staging.copyObject(
                  target.resolveName(name),
                  Objects.requireNonNull(earlier.sizesByName().get(name)),
                  backup.resolveName(name)));
    }
  }

  /** Deletes the earlier {@code job.json}, and copies all other files of the content. */
  void addContent() throws IOException {
    if (earlier.jobFile().isPresent()) {
      S3Location jobFile = target.resolveName(MARKER_NAME);
      writes.deleteIfUnchanged(jobFile, earlier.jobFile().get().entityTag());
      if (writes.objects().findObject(jobFile).isPresent()) {
        throw new IOException(jobFile + " has changed since it was read");
      }
    }
    sendConcurrently(
        tableMarkers, name -> writes.copySmallObject(markerSource, target.resolveName(name)));
    sendConcurrently(
        Stream.concat(parts.stream(), arrays.stream()).toList(),
        name -> copyObject(content, contentSizes, name, target.resolveName(addSuffix(name))));
  }

  /** Idempotent, but irreversible. */
  void deleteEarlierFiles() throws IOException {
    Set<String> obsolete = new TreeSet<>(earlier.sizesByName().keySet());
    if (earlier.claim().stream().anyMatch(claim -> !claim.revoked().isEmpty())) {
      // The server may have finished the copy of a revoked export since the observation.
      obsolete.addAll(
          selectNames(
              S3TargetState.listSizes(writes.objects(), target).keySet(),
              SUFFIXED_PART.asMatchPredicate().or(S3Replacement::isTableMarker)));
      staging.checkIntact();
    }
    obsolete.addAll(tableMarkers);
    contentSizes.keySet().forEach(name -> obsolete.remove(addSuffix(name)));
    deleteObjects(obsolete);
  }

  void copyJobFile() throws IOException {
    writes.copySmallObject(content.resolveName(MARKER_NAME), target.resolveName(MARKER_NAME));
  }

  /** Undoes {@link #addContent}, if the earlier state was consistent. */
  void rollBack() throws IOException {
    // The content stays unless the server accepts the writes that the earlier output needs.
    staging.writeText(staging.resolveName(WRITE_PROBE_NAME), UUID.randomUUID().toString());
    restoreArrays();
    // A copy that has timed out may still reach the server, and must not find its source.
    writes.deleteObject(content.resolveName(MARKER_NAME));
    sendConcurrently(
        List.copyOf(contentSizes.keySet()), name -> writes.deleteObject(content.resolveName(name)));
    restoreArrays();
    deleteAddedParts();
    if (earlier.jobFile().isPresent()) {
      writes.copySmallObject(backup.resolveName(MARKER_NAME), target.resolveName(MARKER_NAME));
    }
  }

  private void restoreArrays() throws IOException {
    Predicate<String> hasBackup = earlier.sizesByName()::containsKey;
    sendConcurrently(
        selectNames(arrays, hasBackup),
        name -> copyObject(backup, earlier.sizesByName(), name, target.resolveName(name)));
    deleteArrays(selectNames(arrays, hasBackup.negate()));
  }

  void deleteAddedParts() throws IOException {
    deleteObjects(
        Stream.concat(parts.stream().map(this::addSuffix), tableMarkers.stream()).toList());
  }

  private void deleteObjects(Collection<String> names) throws IOException {
    Predicate<String> isPart = PART_NAME.asMatchPredicate();
    StoreRequest<String> deletion = name -> writes.deleteObject(target.resolveName(name));
    deleteArrays(selectNames(names, isPart.or(S3Replacement::isTableMarker).negate()));
    sendConcurrently(selectNames(names, isPart), deletion);
    writes.deleteObject(markerSource);
    sendConcurrently(selectNames(names, S3Replacement::isTableMarker), deletion);
  }

  /**
   * Replaces each object with a tombstone, and deletes that by its entity tag: a later export may
   * write the same array to the key, but never this tombstone. The source of the copies is deleted
   * first, so that a late copy finds none. Each attempt therefore needs its own tombstone.
   */
  private void deleteArrays(List<String> names) throws IOException {
    deletePendingTombstone();
    if (names.isEmpty()) {
      return;
    }
    tombstoneCount++;
    S3Location tombstone = staging.resolveName(TOMBSTONE_PREFIX + tombstoneCount);
    pendingTombstone = tombstone;
    staging.writeText(tombstone, UUID.randomUUID().toString());
    List<S3Location> objects = names.stream().map(target::resolveName).toList();
    Map<S3Location, String> entityTags = new ConcurrentHashMap<>();
    sendConcurrently(
        objects, object -> entityTags.put(object, writes.copySmallObject(tombstone, object)));
    deletePendingTombstone();
    sendConcurrently(
        objects,
        object -> writes.deleteIfUnchanged(object, Objects.requireNonNull(entityTags.get(object))));
  }

  private void deletePendingTombstone() throws IOException {
    if (pendingTombstone != null) {
      writes.deleteObject(pendingTombstone);
      pendingTombstone = null;
    }
  }

  private void copyObject(
      S3Location directory, Map<String, Long> sizesByName, String name, S3Location destination)
      throws IOException {
    writes.copyObject(
        directory.resolveName(name), Objects.requireNonNull(sizesByName.get(name)), destination);
  }

  /** Returns the published name of the content's file {@code name}. */
  private String addSuffix(String name) {
    Matcher part = PART_NAME.matcher(name);
    return part.matches() ? name.substring(0, part.start(2)) + suffix + part.group(2) : name;
  }

  private static List<String> selectNames(Collection<String> names, Predicate<String> condition) {
    return names.stream().filter(condition).toList();
  }
}
