package io.stagger.worker.exact;

import io.stagger.worker.stage.PartitionGroups;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.stream.IntStream;

/**
 * The roles of a reduce, as one member sees them.
 *
 * <p>In a grid, a member scatters its sums over the <em>columns</em> of its partition group. Each
 * column's group reducer scatters the group's sums over a few <em>roots</em>, which are members of
 * the same column in other groups. Roles below {@code columnCount} are group reducers. In a small
 * cluster there are no columns, and members scatter directly over the roots.
 */
final class ReduceTopology {
  private static final int MAX_DIRECT_ROOT_COUNT = 16;

  /** Reduces a root's traffic to a quarter of a group reducer's. */
  private static final int MAX_ROOTS_PER_COLUMN = 4;

  private static final int CANDIDATES_PER_SPARE = 8;

  private final PartitionGroups groups;
  private final int columnCount;
  private final int rootsPerColumn;
  private final Fanout memberFanout;

  ReduceTopology(PartitionGroups groups, int memberCount, int member, boolean usesGrid) {
    this.groups = groups;
    rootsPerColumn = Math.min(MAX_ROOTS_PER_COLUMN, subtractSpares(groups.getGroupCount()));
    if (usesGrid) {
      columnCount = subtractSpares(memberCount / groups.getGroupCount());
      memberFanout =
          new Fanout(0, columnCount, 1, IntList.of(groups.listMembers(groups.getGroup(member))));
    } else {
      columnCount = 0;
      int rootCount = Math.min(MAX_DIRECT_ROOT_COUNT, subtractSpares(memberCount));
      memberFanout =
          new Fanout(0, rootCount, 1, IntArrayList.toList(IntStream.range(0, memberCount)));
    }
  }

  /** Returns the level to which this member sends its own sums. */
  Fanout getMemberFanout() {
    return memberFanout;
  }

  /** Returns the level to which the group reducer of {@code column} sends. */
  Fanout createColumnFanout(int column) {
    IntList candidates = new IntArrayList();
    for (int index = 0; index < groups.getGroupCount(); index++) {
      int[] members =
          groups.listMembers((column * rootsPerColumn + index) % groups.getGroupCount());
      candidates.add(members[column % members.length]);
    }
    return new Fanout(
        columnCount + column * rootsPerColumn, rootsPerColumn, columnCount, candidates);
  }

  boolean isRoot(int role) {
    return role >= columnCount;
  }

  /** Returns whether members, rather than group reducers, send to {@code role}. */
  boolean isMemberLevel(int role) {
    return role < memberFanout.shardCount();
  }

  int getColumnOfRoot(int role) {
    return (role - columnCount) / rootsPerColumn;
  }

  private static int subtractSpares(int candidateCount) {
    return Math.max(1, candidateCount - Math.ceilDiv(candidateCount, CANDIDATES_PER_SPARE));
  }
}
