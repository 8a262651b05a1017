package io.stagger.worker.input;

import com.google.protobuf.ByteString;
import io.stagger.transport.proto.StageAssignment;
import io.stagger.transport.proto.WorkerInfo;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;

/** The hosts of an attempt. Members on one host see the same files, and one lists them. */
final class Hosts {
  private final List<WorkerInfo> members;
  private final int[] hostIndexes;
  private final BitSet listers = new BitSet();

  private final List<BitSet> membersByHost = new ArrayList<>();

  Hosts(StageAssignment assignment) {
    members = assignment.getMembersList();
    // A member whose disk outlived a loss on its host lists too, which proves that it still runs.
    Set<Long> survivingDiskIds = new HashSet<>();
    assignment
        .getLostDisksList()
        .forEach(disk -> survivingDiskIds.addAll(disk.getHostDiskIdsList()));
    hostIndexes = new int[members.size()];
    Map<String, Integer> indexesByName = new HashMap<>();
    for (int member = 0; member < hostIndexes.length; member++) {
      Integer known =
          indexesByName.putIfAbsent(members.get(member).getHost(), indexesByName.size());
      listers.set(
          member, known == null || survivingDiskIds.contains(members.get(member).getDiskId()));
      hostIndexes[member] = known == null ? indexesByName.size() - 1 : known;
      if (known == null) {
        membersByHost.add(new BitSet());
      }
      membersByHost.get(hostIndexes[member]).set(member);
    }
  }

  boolean isLister(int member) {
    return listers.get(member);
  }

  /** Returns the set that contains only the host of {@code member}. */
  ByteString getHostSet(int member) {
    return encodeRange(hostIndexes[member], hostIndexes[member] + 1);
  }

  int getHostCount() {
    return membersByHost.size();
  }

  ByteString getAllHostsSet() {
    return encodeRange(0, getHostCount());
  }

  int[] listMembers(ByteString hostSet) {
    BitSet hosts = BitSet.valueOf(hostSet.toByteArray());
    BitSet selected = new BitSet();
    hosts.stream().forEach(host -> selected.or(membersByHost.get(host)));
    return selected.stream().toArray();
  }

  List<String> listNames(BitSet hostSet) {
    return IntStream.range(0, hostIndexes.length)
        .filter(member -> hostSet.get(hostIndexes[member]))
        .mapToObj(member -> members.get(member).getHost())
        .distinct()
        .toList();
  }

  String getFirstName(ByteString hostSet) {
    return members.get(listMembers(hostSet)[0]).getHost();
  }

  static ByteString mergeSets(ByteString first, ByteString second) {
    BitSet hosts = BitSet.valueOf(first.toByteArray());
    hosts.or(BitSet.valueOf(second.toByteArray()));
    return ByteString.copyFrom(hosts.toByteArray());
  }

  private static ByteString encodeRange(int fromIndex, int toIndex) {
    BitSet hosts = new BitSet();
    hosts.set(fromIndex, toIndex);
    return ByteString.copyFrom(hosts.toByteArray());
  }
}
