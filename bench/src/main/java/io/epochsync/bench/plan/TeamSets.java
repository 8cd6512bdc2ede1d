package io.epochsync.bench.plan;

import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/** Operations on the teams of a patient or tablet, held in short arrays that are never modified. */
public final class TeamSets {
  static final int[] NONE = new int[0];

  private TeamSets() {}

  public static boolean containsTeam(int[] teams, int team) {
    for (int candidate : teams) {
      if (candidate == team) {
        return true;
      }
    }
    return false;
  }

  static int[] addTeam(int[] teams, int team) {
    return IntStream.concat(Arrays.stream(teams), IntStream.of(team)).toArray();
  }

  static int[] removeTeam(int[] teams, int team) {
    return Arrays.stream(teams).filter(candidate -> candidate != team).toArray();
  }

  static int[] replaceTeam(int[] teams, int oldTeam, int newTeam) {
    return Arrays.stream(teams).map(team -> team == oldTeam ? newTeam : team).toArray();
  }

  /**
   * Returns a uniformly drawn element of {@code candidates} that is not in {@code teams}, or -1.
   */
  static int drawOtherTeam(int[] teams, int[] candidates, SplittableRandom random) {
    if (candidates.length <= teams.length
        && Arrays.stream(candidates).allMatch(team -> containsTeam(teams, team))) {
      return -1;
    }
    while (true) {
      int team = candidates[random.nextInt(candidates.length)];
      if (!containsTeam(teams, team)) {
        return team;
      }
    }
  }
}
