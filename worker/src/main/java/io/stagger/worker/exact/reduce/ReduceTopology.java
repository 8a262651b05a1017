package io.stagger.worker.exact.reduce;

import io.stagger.transport.proto.WorkerInfo;
import io.stagger.worker.stage.PartitionGroups;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntPredicate;

/**
 * The roles of a reduce, as one member sees them.
 *
 * <p>The members form nested <em>teams</em>: a host, a partition group, and all of them. Each has
 * one level of the reduce. A level splits every shard of the level below further, and adds it over
 * the team's subteams. So one sum leaves a team and one total enters it. The reducers of the last
 * level are the <em>roots</em>. A level that would save little traffic is omitted.
 */
final class ReduceTopology {
  private static final int MAX_DIRECT_ROOT_COUNT = 16;

  /** Reduces a reducer's traffic to a quarter of that in the level below. */
  private static final int MAX_UPPER_FANOUT = 4;

  private static final int MIN_MEMBERS_PER_HOST = 3;
  private static final int CANDIDATES_PER_SPARE = 8;

  /**
   * The level of one team of this member.
   *
   * @param inputShardCount the role count of the level below, or 1
   * @param fanout the number of roles for each of those shards
   */
  private record Level(
      int firstRole, int inputShardCount, int fanout, IntList team, List<IntList> subteams) {
    int getEndRole() {
      return firstRole + inputShardCount * fanout;
    }

    Fanout createFanout(int inputShard) {
      IntList candidates = new IntArrayList();
      for (int index = 0; index < subteams.size(); index++) {
        IntList members = subteams.get((inputShard * fanout + index) % subteams.size());
        candidates.add(members.getInt(inputShard % members.size()));
      }
      return new Fanout(firstRole + inputShard * fanout, fanout, inputShardCount, candidates, team);
    }
  }

  private final List<Level> levels = new ArrayList<>();
  private final Fanout memberFanout;

  ReduceTopology(List<WorkerInfo> members, PartitionGroups groups, int member, boolean usesGrid) {
    int memberCount = members.size();
    IntPredicate startsGroup =
        index -> usesGrid && groups.getGroup(index) != groups.getGroup(index - 1);
    IntPredicate startsHost =
        index -> !members.get(index).getHost().equals(members.get(index - 1).getHost());
    List<IntList> hostTeams = splitMembers(memberCount, startsGroup.or(startsHost));
    List<IntList> groupTeams = splitMembers(memberCount, startsGroup);
    List<List<IntList>> teamsByLevel = new ArrayList<>();
    if (hostTeams.size() > groupTeams.size()
        && memberCount >= MIN_MEMBERS_PER_HOST * hostTeams.size()) {
      teamsByLevel.add(hostTeams);
    }
    if (groupTeams.size() > 1) {
      teamsByLevel.add(groupTeams);
    }
    teamsByLevel.add(splitMembers(memberCount, _ -> false));
    List<IntList> subteams = splitMembers(memberCount, _ -> true);
    for (List<IntList> teams : teamsByLevel) {
      addLevel(member, teams, subteams);
      subteams = teams;
    }
    memberFanout = levels.getFirst().createFanout(0);
  }

  /** Returns the roles to which this member sends its own sums. */
  Fanout getMemberFanout() {
    return memberFanout;
  }

  /** Returns the roles to which {@code role}, which must not be a root, sends. */
  Fanout createUpperFanout(int role) {
    int level = getLevel(role);
    return levels.get(level + 1).createFanout(role - levels.get(level).firstRole());
  }

  /** Lists the subteams whose sums {@code role} adds. */
  List<IntList> listSubteams(int role) {
    return levels.get(getLevel(role)).subteams();
  }

  boolean isRoot(int role) {
    return role >= levels.getLast().firstRole();
  }

  /** Returns whether members, rather than reducers, send to {@code role}. */
  boolean isMemberLevel(int role) {
    return role < memberFanout.shardCount();
  }

  /** Returns the role that sends to {@code role}, which must be above the member level. */
  int getSenderRole(int role) {
    int index = getLevel(role);
    Level level = levels.get(index);
    return levels.get(index - 1).firstRole() + (role - level.firstRole()) / level.fanout();
  }

  private int getLevel(int role) {
    int level = 0;
    while (role >= levels.get(level).getEndRole()) {
      level++;
    }
    return level;
  }

  /** Role numbers depend on the team counts only, so they are equal on all members. */
  private void addLevel(int member, List<IntList> teams, List<IntList> allSubteams) {
    IntList team = teams.stream().filter(next -> next.contains(member)).findFirst().orElseThrow();
    List<IntList> subteams =
        allSubteams.stream().filter(subteam -> team.contains(subteam.getInt(0))).toList();
    int meanSubteamCount = allSubteams.size() / teams.size();
    int fanout =
        Math.max(1, meanSubteamCount - Math.ceilDiv(meanSubteamCount, CANDIDATES_PER_SPARE));
    if (levels.isEmpty()) {
      int maxFanout = teams.size() == 1 ? MAX_DIRECT_ROOT_COUNT : fanout;
      levels.add(new Level(0, 1, Math.min(fanout, maxFanout), team, subteams));
    } else {
      int firstRole = levels.getLast().getEndRole();
      int inputShardCount = firstRole - levels.getLast().firstRole();
      levels.add(
          new Level(
              firstRole, inputShardCount, Math.min(fanout, MAX_UPPER_FANOUT), team, subteams));
    }
  }

  /** Divides the members into runs. {@code startsTeam} is not asked about member 0. */
  private static List<IntList> splitMembers(int memberCount, IntPredicate startsTeam) {
    List<IntList> teams = new ArrayList<>();
    for (int member = 0; member < memberCount; member++) {
      if (member == 0 || startsTeam.test(member)) {
        teams.add(new IntArrayList());
      }
      teams.getLast().add(member);
    }
    return teams;
  }
}
