package io.epochsync.bench.plan;

import io.epochsync.bench.workload.Workload;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The assignments, memberships and visit records at the current point of the plan. Every generator
 * process advances its own copy through the whole plan. One thread uses it at a time, except that
 * backlog writes of different teams and patients can be drawn concurrently.
 */
final class FleetState {
  /** The result of drawing from a team that has no patient. */
  static final int NO_PATIENT = -1;

  private static final int OPEN_VISITS_PER_TEAM = 32;

  private final Fleet fleet;
  private final SplittableRandom rankRandom;
  private final AliasTable teamTable;

  /** Element {@code n} covers {@code 2 ^ n} ranks; draws past a team's size are rejected. */
  private final @Nullable AliasTable[] rankTables = new AliasTable[Integer.SIZE];

  /** Each team's patients, most frequently written first. */
  private final IntList[] patientsByTeam;

  private final IntList[] membersByTeam;
  private final IntList[] liveMembersByTeam;
  private final int[][] patientTeams;
  private final int[][] tabletTeams;
  private final Visits[] visits;
  private final int[] backlogVersions;

  /** For each team, the patients of its visits in progress. */
  private final int[] visitedPatients;

  FleetState(Fleet fleet) {
    this.fleet = fleet;
    rankRandom = Seeds.createRandom(fleet.getWorkload().seed(), Seeds.Purpose.FLEET, 1);
    teamTable = new AliasTable(fleet.getTeamWeights());
    patientsByTeam = IntList.createLists(fleet.getTeamCount());
    membersByTeam = IntList.createLists(fleet.getTeamCount());
    liveMembersByTeam = IntList.createLists(fleet.getTeamCount());
    patientTeams = new int[fleet.getPatientCount()][];
    tabletTeams = new int[fleet.getTabletCount()][];
    visits = new Visits[patientTeams.length];
    backlogVersions = new int[patientTeams.length];
    visitedPatients = new int[fleet.getTeamCount() * OPEN_VISITS_PER_TEAM];
    Arrays.fill(visitedPatients, NO_PATIENT);
    Arrays.fill(patientTeams, TeamSets.NONE);
    for (int patient = 0; patient < patientTeams.length; patient++) {
      visits[patient] = new Visits(fleet.getVisitCount(patient));
      assignPatient(patient, fleet.getPatientTeams(patient));
    }
    for (int tablet = 0; tablet < tabletTeams.length; tablet++) {
      tabletTeams[tablet] = fleet.getTabletTeams(tablet);
      for (int team : tabletTeams[tablet]) {
        updateMembers(tablet, team, true);
      }
    }
  }

  void applyOperation(AccessOperation operation) {
    if (operation.targetsPatient()) {
      assignPatient(operation.target(), operation.teams());
    } else {
      tabletTeams[operation.target()] = operation.teams();
      updateMembers(
          operation.target(),
          operation.team(),
          operation.action() == Workload.AccessAction.GRANT_MEMBERSHIP);
    }
  }

  PlannedBacklog.Patients capturePatients() {
    Map<Integer, int[]> deletedVisits = new HashMap<>();
    for (int patient = 0; patient < visits.length; patient++) {
      int[] deleted = visits[patient].streamDeleted().toArray();
      if (deleted.length > 0) {
        deletedVisits.put(patient, deleted);
      }
    }
    return new PlannedBacklog.Patients(
        backlogVersions,
        Arrays.stream(visits).mapToInt(Visits::getHighestNumber).toArray(),
        deletedVisits,
        visitedPatients);
  }

  void restorePatients(PlannedBacklog.Patients patients) {
    Arrays.setAll(backlogVersions, patient -> patients.versions()[patient]);
    Arrays.setAll(visits, patient -> new Visits(patients.highestVisits()[patient]));
    patients
        .deletedVisitsByPatient()
        .forEach(
            (patient, deleted) -> Arrays.stream(deleted).forEach(visits[patient]::deleteVisit));
    Arrays.setAll(visitedPatients, slot -> patients.visitedPatients()[slot]);
  }

  int[] getPatientTeams(int patient) {
    return patientTeams[patient];
  }

  int[] getTabletTeams(int tablet) {
    return tabletTeams[tablet];
  }

  Visits getVisits(int patient) {
    return visits[patient];
  }

  int getBacklogVersion(int patient) {
    return backlogVersions[patient];
  }

  int incrementBacklogVersion(int patient) {
    return ++backlogVersions[patient];
  }

  int drawTeam(SplittableRandom random) {
    return teamTable.drawIndex(random);
  }

  /** Draws the patient of the team's next online write, or returns {@link #NO_PATIENT}. */
  int drawPatient(int team, SplittableRandom random) {
    int slot = team * OPEN_VISITS_PER_TEAM + random.nextInt(OPEN_VISITS_PER_TEAM);
    return visitedPatients[slot] = drawNextPatient(team, visitedPatients[slot], random);
  }

  /** Returns {@code visitedPatient} if its visit continues, and otherwise draws another. */
  int drawNextPatient(int team, int visitedPatient, SplittableRandom random) {
    boolean continuesVisit =
        random.nextDouble() * fleet.getWorkload().writesPerVisit() >= 1
            && visitedPatient != NO_PATIENT
            && TeamSets.containsTeam(patientTeams[visitedPatient], team);
    return continuesVisit ? visitedPatient : drawByRank(team, random);
  }

  /**
   * Draws one of the team's patients from the Zipf distribution, or returns {@link #NO_PATIENT}.
   */
  private int drawByRank(int team, SplittableRandom random) {
    IntList patients = patientsByTeam[team];
    if (patients.size() == 0) {
      return NO_PATIENT;
    }
    int bitCount = Integer.SIZE - Integer.numberOfLeadingZeros(patients.size() - 1);
    AliasTable table = rankTables[bitCount];
    if (table == null) {
      table = AliasTable.createZipf(1 << bitCount, fleet.getWorkload().patientZipfExponent());
      rankTables[bitCount] = table;
    }
    while (true) {
      int rank = table.drawIndex(random);
      if (rank < patients.size()) {
        return patients.get(rank);
      }
    }
  }

  /** Draws a member, a live one if preferred and present, or the administrator if there is none. */
  int drawAuthor(int team, boolean prefersLive, SplittableRandom random) {
    IntList members =
        prefersLive && liveMembersByTeam[team].size() > 0
            ? liveMembersByTeam[team]
            : membersByTeam[team];
    return members.size() == 0 ? Names.ADMINISTRATOR : members.get(random.nextInt(members.size()));
  }

  private void assignPatient(int patient, int[] teams) {
    for (int team : patientTeams[patient]) {
      if (!TeamSets.containsTeam(teams, team)) {
        patientsByTeam[team].removeValue(patient);
      }
    }
    for (int team : teams) {
      if (!TeamSets.containsTeam(patientTeams[patient], team)) {
        patientsByTeam[team].addAtRandomIndex(patient, rankRandom);
      }
    }
    patientTeams[patient] = teams;
  }

  private void updateMembers(int tablet, int team, boolean isMember) {
    Consumer<IntList> update =
        isMember ? members -> members.add(tablet) : members -> members.removeValue(tablet);
    update.accept(membersByTeam[team]);
    if (fleet.getRole(tablet) == Fleet.Role.LIVE) {
      update.accept(liveMembersByTeam[team]);
    }
  }
}
