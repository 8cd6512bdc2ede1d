package io.epochsync.bench.plan;

import io.epochsync.bench.workload.Workload;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.apache.commons.math3.distribution.NormalDistribution;

/** The teams, tablets and patients before the backlog. A function of the workload; immutable. */
public final class Fleet {
  /** What a tablet does in the measured phases. */
  public enum Role {
    AUTHOR_ONLY,
    STORM,
    LIVE
  }

  private final Workload workload;
  private final double[] teamWeights;
  private final int[] allTeams;
  private final int[] stormTeams;
  private final int[][] tabletTeams;
  private final Role[] roles;
  private final List<int[]> patientTeams = new ArrayList<>();
  private final IntList visitCounts = new IntList();
  private final int[] firstPatients;

  public Fleet(Workload workload) {
    this.workload = workload;
    SplittableRandom random = Seeds.createRandom(workload.seed(), Seeds.Purpose.FLEET, 0);
    int teamCount = (int) Math.max(2, workload.scaleCount(workload.teamCount()));
    allTeams = IntStream.range(0, teamCount).toArray();
    teamWeights = new double[teamCount];
    IntList unranked = IntList.copyOf(Arrays.stream(allTeams));
    int[] teamsByWeight = new int[teamCount];
    for (int rank = 0; rank < teamCount; rank++) {
      teamsByWeight[rank] = unranked.removeRandom(random);
      double quantile =
          new NormalDistribution(null, 0, 1)
              .inverseCumulativeProbability(1 - (rank + 0.5) / teamCount);
      teamWeights[teamsByWeight[rank]] = StrictMath.exp(workload.teamSizeSigma() * quantile);
    }
    long stormTeamCount = Math.max(1, Math.round(teamCount * workload.stormTeamFraction()));
    stormTeams =
        LongStream.range(0, stormTeamCount)
            .mapToInt(index -> teamsByWeight[(int) (index * teamCount / stormTeamCount)])
            .toArray();
    tabletTeams = createTablets(random);
    roles = drawRoles(random);
    firstPatients = createPatients(random);
  }

  public Workload getWorkload() {
    return workload;
  }

  public int getTeamCount() {
    return allTeams.length;
  }

  public int getTabletCount() {
    return tabletTeams.length;
  }

  public int getPatientCount() {
    return patientTeams.size();
  }

  /** Returns the tablet's initial teams, with its home team first. */
  public int[] getTabletTeams(int tablet) {
    return tabletTeams[tablet];
  }

  public int getHomeTeam(int tablet) {
    return tabletTeams[tablet][0];
  }

  public Role getRole(int tablet) {
    return roles[tablet];
  }

  public IntStream streamTablets(Role role) {
    return IntStream.range(0, roles.length).filter(tablet -> roles[tablet] == role);
  }

  /** Returns the patient's initial teams. */
  public int[] getPatientTeams(int patient) {
    return patientTeams.get(patient);
  }

  /** Returns the number of visit records that the patient is imported with. */
  public int getVisitCount(int patient) {
    return visitCounts.get(patient);
  }

  /** Returns the patients whose first initial team is {@code team}. */
  public IntStream streamPatients(int team) {
    return IntStream.range(firstPatients[team], firstPatients[team + 1]);
  }

  /** Returns the tablet's priority patients, drawn uniformly from its initial teams. */
  public List<String> drawPriorityPatients(int tablet) {
    SplittableRandom random = Seeds.createRandom(workload.seed(), Seeds.Purpose.PRIORITY, tablet);
    int[] teams = getTabletTeams(tablet);
    long patientCount =
        Arrays.stream(teams).mapToLong(team -> firstPatients[team + 1] - firstPatients[team]).sum();
    Set<String> patients = new LinkedHashSet<>();
    while (patients.size() < Math.min(workload.priorityPatientsPerTablet(), patientCount)) {
      int team = teams[random.nextInt(teams.length)];
      if (firstPatients[team] < firstPatients[team + 1]) {
        patients.add(
            Names.formatPatient(random.nextInt(firstPatients[team], firstPatients[team + 1])));
      }
    }
    return List.copyOf(patients);
  }

  double[] getTeamWeights() {
    return teamWeights;
  }

  int[] getAllTeams() {
    return allTeams;
  }

  int[] getStormTeams() {
    return stormTeams;
  }

  /** Splits {@code total} in proportion to the team weights. */
  private long[] apportionCount(long total) {
    double weightSum = Arrays.stream(teamWeights).sum();
    long[] counts = new long[teamWeights.length];
    double cumulativeWeight = 0;
    long assigned = 0;
    for (int team = 0; team < counts.length; team++) {
      cumulativeWeight += teamWeights[team];
      counts[team] = Math.round(total * cumulativeWeight / weightSum) - assigned;
      assigned += counts[team];
    }
    return counts;
  }

  private int[] drawTeams(int[] firstTeam, AliasTable additionalCounts, SplittableRandom random) {
    int[] teams = firstTeam;
    for (int count = Math.min(additionalCounts.drawIndex(random), allTeams.length - 1);
        count > 0;
        count--) {
      teams = TeamSets.addTeam(teams, TeamSets.drawOtherTeam(teams, allTeams, random));
    }
    return teams;
  }

  private int[][] createTablets(SplittableRandom random) {
    AliasTable additionalCounts = AliasTable.of(workload.teamsPerTablet(), Double::doubleValue);
    long[] counts = apportionCount(workload.scaleCount(workload.tabletCount()));
    List<int[]> tablets = new ArrayList<>();
    for (int team : allTeams) {
      int[] homeTeam = {team};
      for (long count = counts[team]; count > 0; count--) {
        tablets.add(drawTeams(homeTeam, additionalCounts, random));
      }
    }
    return tablets.toArray(int[][]::new);
  }

  private Role[] drawRoles(SplittableRandom random) {
    Role[] drawn = new Role[tabletTeams.length];
    Arrays.fill(drawn, Role.AUTHOR_ONLY);
    BitSet isStormTeam = new BitSet();
    Arrays.stream(stormTeams).forEach(isStormTeam::set);
    assignRole(
        drawn,
        Role.STORM,
        workload.stormTabletCount(),
        tablet -> isStormTeam.get(getHomeTeam(tablet)),
        random);
    assignRole(
        drawn,
        Role.LIVE,
        workload.liveTabletCount(),
        tablet -> drawn[tablet] != Role.STORM,
        random);
    return drawn;
  }

  private void assignRole(
      Role[] drawn,
      Role role,
      long unscaledCount,
      IntPredicate isEligible,
      SplittableRandom random) {
    IntList candidates = IntList.copyOf(IntStream.range(0, drawn.length).filter(isEligible));
    for (long count = Math.min(candidates.size(), workload.scaleCount(unscaledCount));
        count > 0;
        count--) {
      drawn[candidates.removeRandom(random)] = role;
    }
  }

  private int[] createPatients(SplittableRandom random) {
    AliasTable additionalCounts = AliasTable.of(workload.teamsPerPatient(), Double::doubleValue);
    long[] recordCounts = apportionCount(workload.scaleCount(workload.recordCount()));
    double logContinueProbability = StrictMath.log1p(-1 / workload.recordsPerPatient());
    int[] starts = new int[allTeams.length + 1];
    for (int team : allTeams) {
      int[] firstTeam = {team};
      for (long remaining = recordCounts[team]; remaining > 0; ) {
        int visitCount =
            (int)
                Math.min(
                    remaining - 1,
                    (long) (StrictMath.log(1 - random.nextDouble()) / logContinueProbability));
        visitCounts.add(visitCount);
        patientTeams.add(drawTeams(firstTeam, additionalCounts, random));
        remaining -= 1 + visitCount;
      }
      starts[team + 1] = patientTeams.size();
    }
    return starts;
  }
}
