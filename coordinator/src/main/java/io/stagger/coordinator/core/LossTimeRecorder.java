package io.stagger.coordinator.core;

import io.stagger.coordinator.proto.LogEntry;
import io.stagger.coordinator.proto.LostDiskList;
import io.stagger.transport.LostDisks;
import io.stagger.transport.proto.LostDisk;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;

/**
 * Measures the age of each disk loss without any leader's wall clock. For later leaders, it keeps
 * the time of the loss on the clocks of registered hosts: a host's present time minus that age.
 */
final class LossTimeRecorder {
  private final Term term;
  private final WorkerSessions sessions;

  /** When this leader first saw each loss, on its monotonic clock. */
  private final Map<LostDisk, Long> lossNanosByKey = new HashMap<>();

  LossTimeRecorder(Term term, WorkerSessions sessions) {
    this.term = term;
    this.sessions = sessions;
  }

  void recordPendingTimes() {
    List<LostDisk> disks = listDisksWithHostTimes();
    lossNanosByKey
        .keySet()
        .retainAll(disks.stream().map(LostDisks::getKey).collect(Collectors.toSet()));
    if (disks.isEmpty()) {
      return;
    }
    Map<String, Long> nowMillisByHost = sessions.estimateHostClocks();
    Set<String> registeredHosts = term.getState().getWorkers().listHosts();
    LostDiskList.Builder updates = LostDiskList.newBuilder();
    Set<String> updatedHosts = new TreeSet<>();
    for (LostDisk disk : disks) {
      List<String> hosts = listHostsToRecord(disk, registeredHosts, nowMillisByHost.keySet());
      // The first call starts the monotonic measurement, so it cannot wait for a host.
      long ageMillis = estimateAgeMillis(disk, nowMillisByHost);
      if (!hosts.isEmpty()) {
        LostDisk.Builder update = LostDisks.getKey(disk).toBuilder();
        hosts.forEach(host ->
            update.putMillisByHost(host, nowMillisByHost.getOrDefault(host, 0L) - ageMillis));
        updates.addDisks(update);
        updatedHosts.addAll(hosts);
      }
    }
    if (!updatedHosts.isEmpty()) {
      term.proposeDecision(
          "recording the times of disk changes on the clocks of " + updatedHosts,
          LogEntry.newBuilder().setRecordLossTimes(updates));
    }
  }

  /** Returns {@code StageAssignment.ages_by_loss_millis} for an attempt that starts now. */
  Map<Long, Long> estimateAges() {
    Map<String, Long> nowMillisByHost = sessions.estimateHostClocks();
    Map<Long, Long> ages = new TreeMap<>();
    for (LostDisk disk : listDisksWithHostTimes()) {
      ages.merge(disk.getLossMillis(), estimateAgeMillis(disk, nowMillisByHost), Math::min);
    }
    return ages;
  }

  /** A loss that an earlier release recorded has only the leader's wall time. */
  private List<LostDisk> listDisksWithHostTimes() {
    return term.getState().getShards().listLostDisks().stream()
        .filter(disk -> disk.getMillisByHostCount() > 0)
        .toList();
  }

  /** Returns no host while only silent hosts have a time, since they may yet tell the exact age. */
  private static List<String> listHostsToRecord(
      LostDisk disk, Set<String> registeredHosts, Set<String> answeringHosts) {
    List<String> recordedHosts =
        disk.getMillisByHostMap().keySet().stream()
            .filter(host -> LostDisks.hasTime(disk, host) && registeredHosts.contains(host))
            .toList();
    if (!recordedHosts.isEmpty() && recordedHosts.stream().noneMatch(answeringHosts::contains)) {
      return List.of();
    }
    return answeringHosts.stream()
        .filter(host -> !LostDisks.hasTime(disk, host))
        .limit(LostDisks.MAX_HOST_CLOCKS - recordedHosts.size())
        .toList();
  }

  /** Takes the median over the hosts, so that a step of one host's clock does not decide. */
  private long estimateAgeMillis(LostDisk disk, Map<String, Long> nowMillisByHost) {
    long nowNanos = term.getLoop().nanoTime();
    long lossNanos = lossNanosByKey.computeIfAbsent(LostDisks.getKey(disk), _ -> nowNanos);
    long minAgeMillis = TimeUnit.NANOSECONDS.toMillis(nowNanos - lossNanos);
    long[] ages =
        disk.getMillisByHostMap().keySet().stream()
            .filter(host -> LostDisks.hasTime(disk, host) && nowMillisByHost.containsKey(host))
            .mapToLong(
                host -> nowMillisByHost.getOrDefault(host, 0L) - disk.getMillisByHostOrThrow(host))
            .filter(ageMillis -> ageMillis >= 0)
            .sorted()
            .toArray();
    return ages.length == 0 ? minAgeMillis : Math.max(minAgeMillis, ages[(ages.length - 1) / 2]);
  }
}
