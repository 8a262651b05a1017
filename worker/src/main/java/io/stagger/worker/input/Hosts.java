package io.stagger.worker.input;

import com.google.protobuf.ByteString;
import io.stagger.transport.proto.StageAssignment;
import io.stagger.transport.proto.WorkerInfo;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** The hosts of an attempt. Workers on one host see the same files, and one lists them. */
final class Hosts {
  private final List<WorkerInfo> workers;
  private final int[] hostIndexes;
  private final int[] threadCounts;
  private final BitSet listers = new BitSet();
  private final BitSet unrestrictedWorkers = new BitSet();
  private final BitSet unrestrictedHosts = new BitSet();

  private final List<BitSet> workersByHost = new ArrayList<>();

  Hosts(StageAssignment assignment) {
    workers = assignment.getMembersList();
    hostIndexes = new int[workers.size()];
    threadCounts = new int[workers.size()];
    Map<String, Integer> indexesByName = new HashMap<>();
    for (int worker = 0; worker < hostIndexes.length; worker++) {
      Integer known =
          indexesByName.putIfAbsent(workers.get(worker).getHost(), indexesByName.size());
      hostIndexes[worker] = known == null ? indexesByName.size() - 1 : known;
      if (known == null) {
        listers.set(worker);
        workersByHost.add(new BitSet());
      }
      workersByHost.get(hostIndexes[worker]).set(worker);
      if (!assignment
          .getRestrictedIncarnationsList()
          .contains(workers.get(worker).getIncarnation())) {
        unrestrictedWorkers.set(worker);
        unrestrictedHosts.set(hostIndexes[worker]);
      }
      threadCounts[hostIndexes[worker]] += Math.max(1, workers.get(worker).getThreadCount());
    }
  }

  boolean isLister(int worker) {
    return listers.get(worker);
  }

  /** Returns the set that contains only the host of {@code worker}. */
  ByteString getHostSet(int worker) {
    return encodeHost(hostIndexes[worker]);
  }

  int getThreadCount(int host) {
    return threadCounts[host];
  }

  int getHostCount() {
    return workersByHost.size();
  }

  ByteString getAllHostsSet() {
    return encodeRange(0, getHostCount());
  }

  boolean containsWorker(ByteString hostSet, int worker) {
    return decodeSet(hostSet).get(hostIndexes[worker]);
  }

  /** Lists the workers of {@code hostSet}, and restricted ones only if it has no others. */
  int[] listWorkers(ByteString hostSet) {
    BitSet hosts = decodeSet(hostSet);
    BitSet selected = new BitSet();
    hosts.stream().forEach(host -> selected.or(workersByHost.get(host)));
    return retainIfAny(selected, unrestrictedWorkers).stream().toArray();
  }

  /** Returns the hosts of {@code hostSet} that have one of its {@link #listWorkers workers}. */
  BitSet selectReaderHosts(ByteString hostSet) {
    return retainIfAny(decodeSet(hostSet), unrestrictedHosts);
  }

  private static BitSet retainIfAny(BitSet indexes, BitSet preferred) {
    if (indexes.intersects(preferred)) {
      indexes.and(preferred);
    }
    return indexes;
  }

  /** Returns the names of all hosts, by host index. */
  List<String> listAllNames() {
    return listNames(decodeSet(getAllHostsSet()));
  }

  List<String> listNames(BitSet hostSet) {
    return IntStream.range(0, hostIndexes.length)
        .filter(worker -> hostSet.get(hostIndexes[worker]))
        .mapToObj(worker -> workers.get(worker).getHost())
        .distinct()
        .toList();
  }

  String getFirstName(ByteString hostSet) {
    return workers.get(listWorkers(hostSet)[0]).getHost();
  }

  static BitSet decodeSet(ByteString hostSet) {
    return BitSet.valueOf(hostSet.toByteArray());
  }

  static ByteString encodeHost(int host) {
    return encodeRange(host, host + 1);
  }

  static ByteString mergeSets(ByteString first, ByteString second) {
    BitSet hosts = decodeSet(first);
    hosts.or(decodeSet(second));
    return ByteString.copyFrom(hosts.toByteArray());
  }

  private static ByteString encodeRange(int fromIndex, int toIndex) {
    BitSet hosts = new BitSet();
    hosts.set(fromIndex, toIndex);
    return ByteString.copyFrom(hosts.toByteArray());
  }
}
