package io.stagger.coordinator.metadata;

import io.stagger.coordinator.proto.LogEntry;
import io.stagger.coordinator.proto.Snapshot;
import io.stagger.transport.LostDisks;
import io.stagger.transport.proto.HistoryPosition;
import io.stagger.transport.proto.LostDisk;
import io.stagger.transport.proto.ShardListing;
import io.stagger.transport.proto.StageAssignment;
import io.stagger.transport.proto.WorkerInfo;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * What the cluster knows of input on the hosts' own disks: the disks that are gone, and the files
 * that were at each location. An import uses it to tell a smaller input from a partial one.
 */
public final class ShardHistory {
  private static final int MAX_LOST_DISKS = 1_000;
  private static final int MAX_DISKS_PER_HOST = 16;
  private static final int MAX_LISTING_BYTES = 4 << 20;

  /** Every member gets the assignment, so it has few listings that only a link could relate. */
  private static final int MAX_UNRELATED_LISTING_BYTES = 16 << 10;

  private static final Pattern WILDCARD = Pattern.compile("[*?\\[{]");

  /** A link such as {@code current} gives one location several real roots over time. */
  private record ListingKey(String location, String realRoot) {}

  private final List<LostDisk> lostDisks = new ArrayList<>();
  private final SequencedMap<ListingKey, ShardListing> listingsByLocation = new LinkedHashMap<>();
  private final Set<Long> clonedDiskIds = new TreeSet<>();
  private final ScopeAllocator scopes;
  private long listingBytes;

  ShardHistory(ScopeAllocator scopes) {
    this.scopes = scopes;
  }

  void recordLostDisk(WorkerInfo worker, WorkerTable workers, LogEntry entry) {
    LostDisk.Builder disk = createLostDisk(worker, workers).addHostDiskIds(worker.getDiskId());
    addLostDisk(dateLoss(disk, entry));
  }

  private LostDisk.Builder dateLoss(LostDisk.Builder disk, LogEntry entry) {
    disk.setLossMillis(entry.getTimeMillis()).putAllMillisByHost(entry.getMillisByHostMap());
    // The entries of earlier releases have no host times.
    if (entry.getMillisByHostCount() > 0) {
      disk.setPosition(
          HistoryPosition.newBuilder()
              .setNextScope(scopes.getNextScope())
              .setStateVersion(scopes.getVersion()));
    }
    return disk;
  }

  private void addLostDisk(LostDisk.Builder disk) {
    lostDisks.add(buildLostDisk(disk));
    if (lostDisks.size() > MAX_LOST_DISKS) {
      lostDisks.removeFirst();
    }
  }

  private LostDisk buildLostDisk(LostDisk.Builder disk) {
    return disk.setHasClonedDisk(disk.getHostDiskIdsList().stream().anyMatch(this::isCloned))
        .build();
  }

  /**
   * Counts the disks that only rolled-back metadata knew as lost, until one of them returns. Other
   * workers of the same host name are no witnesses: they may be on a replacement machine.
   */
  void recordForgottenHosts(WorkerTable workers, LogEntry entry) {
    for (LostDisk known : entry.getRegisterWorker().getKnownHostsList()) {
      Stream<Long> recordedDiskIds =
          Stream.concat(
              Stream.concat(
                      workers.listWorkers().stream()
                          .map(worker -> worker.getInfo())
                          .filter(worker -> worker.getHost().equals(known.getHost())),
                      workers.listTombstones().stream())
                  .map(WorkerInfo::getDiskId),
              lostDisks.stream().flatMap(disk -> disk.getHostDiskIdsList().stream()));
      if (recordedDiskIds.noneMatch(known.getHostDiskIdsList()::contains)) {
        addLostDisk(dateLoss(known.toBuilder(), entry));
      }
    }
  }

  void recordClonedDisk(long diskId) {
    clonedDiskIds.add(diskId);
  }

  /** Returns whether two hosts have used {@code diskId} at the same time. */
  public boolean isCloned(long diskId) {
    return clonedDiskIds.contains(diskId);
  }

  /**
   * If {@code worker} is new to a known host, counts the host's disks as lost until one of them
   * answers. Otherwise the new disk of a replacement machine would vouch for the old shards.
   */
  void recordNewDisk(WorkerInfo worker, WorkerTable workers, LogEntry entry) {
    if (workers.findWorker(worker.getNodeId()) == null) {
      LostDisk.Builder disk = createLostDisk(worker, workers);
      if (disk.getHostDiskIdsCount() > 0) {
        lostDisks.add(buildLostDisk(dateLoss(disk, entry)));
      }
    }
  }

  /** Returns a record with the disks of the other workers on the host of {@code worker}. */
  private static LostDisk.Builder createLostDisk(WorkerInfo worker, WorkerTable workers) {
    LostDisk.Builder disk = LostDisk.newBuilder().setHost(worker.getHost());
    workers.listWorkers().stream()
        .filter(other ->
            other.getInfo().getHost().equals(worker.getHost()) && !other.getInfo().equals(worker))
        .sorted(Comparator.comparing(other -> !other.getUp() || other.getDraining()))
        .limit(MAX_DISKS_PER_HOST)
        .forEach(other -> disk.addHostDiskIds(other.getInfo().getDiskId()));
    return disk;
  }

  public List<LostDisk> listLostDisks() {
    return List.copyOf(lostDisks);
  }

  void forgetLostDisks(List<LostDisk> disks) {
    Set<LostDisk> keys = disks.stream().map(LostDisks::getKey).collect(Collectors.toSet());
    lostDisks.removeIf(disk -> keys.contains(LostDisks.getKey(disk)));
  }

  /** Adds the times in {@code updates} for the hosts that have none. */
  void recordLossTimes(List<LostDisk> updates, Set<String> registeredHosts) {
    Map<LostDisk, LostDisk> updatesByKey = new HashMap<>();
    updates.forEach(update -> updatesByKey.put(LostDisks.getKey(update), update));
    lostDisks.replaceAll(disk -> {
      LostDisk update = updatesByKey.get(LostDisks.getKey(disk));
      return update == null ? disk : mergeTimes(disk, update, registeredHosts);
    });
  }

  /** Beyond the limit, drops removed hosts and pending times first. */
  private static LostDisk mergeTimes(LostDisk disk, LostDisk update, Set<String> registeredHosts) {
    Map<String, Long> millisByHost = new TreeMap<>(disk.getMillisByHostMap());
    update
        .getMillisByHostMap()
        .forEach((host, millis) -> {
          if (!LostDisks.hasTime(disk, host)) {
            millisByHost.put(host, millis);
          }
        });
    LostDisk.Builder merged = disk.toBuilder().clearMillisByHost();
    millisByHost.entrySet().stream()
        .sorted(
            Comparator.comparing(time ->
                !registeredHosts.contains(time.getKey())
                    || time.getValue() == LostDisks.PENDING_MILLIS))
        .limit(LostDisks.MAX_HOST_CLOCKS)
        .forEach(time -> merged.putMillisByHost(time.getKey(), time.getValue()));
    return merged.build();
  }

  /**
   * Forgets the losses of the hosts that have shown that they still have {@code workers}' disks.
   */
  void recordPresentDisks(List<WorkerInfo> workers) {
    lostDisks.removeIf(
        disk -> workers.stream().anyMatch(worker -> LostDisks.isWitness(worker, disk)));
  }

  void recordListing(ShardListing listing) {
    // Earlier releases stored no real root.
    removeListing(new ListingKey(listing.getLocation(), ""));
    var key = new ListingKey(listing.getLocation(), listing.getRealRoot());
    removeListing(key);
    listingsByLocation.putLast(key, listing);
    listingBytes += listing.getSerializedSize();
    while (listingBytes > MAX_LISTING_BYTES) {
      listingBytes -= listingsByLocation.pollFirstEntry().getValue().getSerializedSize();
    }
  }

  private void removeListing(ListingKey key) {
    ShardListing removed = listingsByLocation.remove(key);
    listingBytes -= removed == null ? 0 : removed.getSerializedSize();
  }

  /** Adds the listings that may have files of the assignment's inputs, newest first. */
  void addToAssignment(StageAssignment.Builder assignment) {
    assignment.addAllLostDisks(lostDisks);
    List<String> roots =
        JobSubmission.listInputs(assignment.getSpec()).stream()
            .filter(input -> input.getUploadedFilesCount() == 0)
            .map(input -> getLiteralRoot(input.getLocation()))
            .toList();
    long unrelatedBytes = 0;
    Set<String> seenLocations = new HashSet<>();
    for (ShardListing listing : listingsByLocation.sequencedValues().reversed()) {
      // Only the newest listing of a location describes it. Older ones describe their real roots.
      String currentLocation =
          seenLocations.add(listing.getLocation()) ? listing.getLocation() : "";
      boolean isRelated =
          Stream.of(currentLocation, listing.getRealRoot())
              .filter(location -> !location.isEmpty())
              .map(ShardHistory::getLiteralRoot)
              .anyMatch(listed ->
                  roots.stream()
                      .anyMatch(root -> root.startsWith(listed) || listed.startsWith(root)));
      unrelatedBytes += isRelated ? 0 : listing.getSerializedSize();
      if (isRelated || unrelatedBytes <= MAX_UNRELATED_LISTING_BYTES) {
        assignment.addEarlierListings(listing);
      }
    }
  }

  /**
   * Returns the normalized names of {@code location} before its first wildcard, each with a final
   * '/'. {@code Path} would make the result depend on the coordinator's locale.
   */
  private static String getLiteralRoot(String location) {
    List<String> names = new ArrayList<>();
    for (String name : location.split("/", -1)) {
      if (WILDCARD.matcher(name).find()) {
        break;
      } else if (name.equals("..") && !names.isEmpty()) {
        names.removeLast();
      } else if (!name.isEmpty() && !name.equals(".")) {
        names.add(name + "/");
      }
    }
    return String.join("", names);
  }

  Snapshot.Builder createSnapshot() {
    return Snapshot.newBuilder()
        .addAllLostDisks(lostDisks)
        .addAllClonedDiskIds(clonedDiskIds)
        .addAllShardListings(listingsByLocation.values());
  }

  void restoreSnapshot(Snapshot snapshot) {
    lostDisks.addAll(snapshot.getLostDisksList());
    clonedDiskIds.addAll(snapshot.getClonedDiskIdsList());
    snapshot.getShardListingsList().forEach(this::recordListing);
  }
}
