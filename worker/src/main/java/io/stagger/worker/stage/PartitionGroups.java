package io.stagger.worker.stage;

import io.stagger.transport.proto.WorkerInfo;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Divides an attempt's members into partition groups: runs of about sqrt(N) consecutive members
 * that end at the boundary of a failure domain where one is near.
 */
public final class PartitionGroups {
  private static final int MAX_GROUP_SIZE = 32;

  /** The first member of each group, followed by the member count. */
  private final int[] firstMembers;

  public PartitionGroups(List<WorkerInfo> members) {
    int targetSize = Math.min(MAX_GROUP_SIZE, (int) Math.ceil(Math.sqrt(members.size())));
    IntStream.Builder boundaries = IntStream.builder().add(0);
    for (int start = 0; start < members.size(); ) {
      int remaining = members.size() - start;
      int evenSize = Math.ceilDiv(remaining, Math.ceilDiv(remaining, targetSize));
      start += alignSize(members.subList(start, members.size()), evenSize);
      boundaries.add(start);
    }
    firstMembers = boundaries.build().toArray();
  }

  private static int alignSize(List<WorkerInfo> members, int evenSize) {
    for (int distance = 0; distance <= evenSize / 3; distance++) {
      for (int size : new int[] {evenSize + distance, evenSize - distance}) {
        if (size <= Math.min(MAX_GROUP_SIZE, members.size()) && isDomainBoundary(members, size)) {
          return size;
        }
      }
    }
    return evenSize;
  }

  private static boolean isDomainBoundary(List<WorkerInfo> members, int index) {
    return index == members.size()
        || !members.get(index).getFailureDomain().equals(members.get(index - 1).getFailureDomain());
  }

  public int getGroupCount() {
    return firstMembers.length - 1;
  }

  public int getGroup(int member) {
    int index = Arrays.binarySearch(firstMembers, member);
    return index >= 0 ? index : -index - 2;
  }

  /** Returns the members of {@code group} in ascending order, lost ones included. */
  public int[] listMembers(int group) {
    return IntStream.range(firstMembers[group], firstMembers[group + 1]).toArray();
  }
}
