/*
 * One Raft group with RestartGuard, ProbeRound and LostNodes. The script "check" runs it, and
 * journal/restart-guard.md explains the abstractions.
 *
 * All entries form a tree, so a log is the ID of its last entry. A request and its response are one
 * step. Counting votes and acknowledgements is a later step, which covers late and lost responses.
 * A replica that is down or cut off is one that takes no step.
 *
 * Bounds:   REPLICAS, MAX_TERM, MAX_ENTRIES, MAX_RESTARTS, MAX_DISK_LOSSES, LOST_NODES
 * Mode:     with DAMAGE 1, a disk loss is a damaged replica instead, which reports a prefix of its
 *           log, takes no other step, and can be repaired to its whole log.
 * Variants: NO_GUARD, CONFIRM_DISK, NO_BLOCKING, NO_REQUIRED_POSITION, ONE_ROUND, NO_TERM_SKIP and
 *           NO_DISCARD each remove one rule if they are 1, and must violate an assertion.
 */

#define MAJORITY (REPLICAS / 2 + 1)

/* Phases. */
#define FIRST_ROUND 0
#define SECOND_ROUND 1
#define RELEASED 2
#define FOLLOWER 3
#define CANDIDATE 4
#define LEADER 5
#define COMMITTED_LEADER 6

typedef Replica {
  /* On disk. */
  unsigned term : 3;
  unsigned lastEntry : 3;
  bit hasVoted;
  bit knowsLostNodes;
#if DAMAGE
  bit isDamaged;
  unsigned unreportedEntry : 3;
#endif

  /* In memory. Sets of replicas are bit masks. */
  unsigned phase : 3;
  unsigned responders : 5; /* A candidate's grantors, or the replicas that answered a round. */
  bit areAllCurrent;
  unsigned roundTerm : 3;
  unsigned bestEntry : 3;
  bit hasLeaderAnswer;
  unsigned highestTerm : 3;
  bit hasSkippedVoter;
  unsigned requiredEntry : 3;

  /* Known only to the checker. */
  unsigned highestStoredTerm : 3;
  unsigned committedAtStart : 3;
  bit isDeclaredLost
}

Replica replicas[REPLICAS];

/* Entry 0 is the committed first entry of term 1. An ID is greater than its parent's. */
byte entryTerm[MAX_ENTRIES + 1];
byte prefix[MAX_ENTRIES + 1]; /* The set of entries in the log that ends with this one. */
byte acknowledgers[MAX_ENTRIES + 1];
byte entryCount, restartCount, diskLossCount, lostCount;
byte committedEntry;
byte directCommits = 1; /* The set of entries that a leader committed in their own term. */

hidden byte i, j, entry, isSwapped;
hidden int value, sortKeys[REPLICAS];

#define BIT(n) (1 << (n))
#define HAS(set, n) (((set) >> (n)) & 1)
#define COUNT(set) \
  (HAS(set, 0) + HAS(set, 1) + HAS(set, 2) + HAS(set, 3) + HAS(set, 4) + HAS(set, 5))
#define MAX(x, y) ((x) > (y) -> (x) : (y))
#define CONTAINS(last, e) HAS(prefix[last], e)
#define POSITION(e) (8 * entryTerm[e] + COUNT(prefix[e]))

#define SELF replicas[self]
#define PEER replicas[peer]
#define IS_OWN_ENTRY(leader, e) \
  (leader.phase >= LEADER && CONTAINS(leader.lastEntry, e) && entryTerm[e] == leader.term)
#define IS_BLOCKED (!NO_BLOCKING && \
  (SELF.knowsLostNodes && PEER.isDeclaredLost || PEER.knowsLostNodes && SELF.isDeclaredLost))
#define IS_MAJORITY_LOST (diskLossCount + lostCount >= MAJORITY)
#define SUPPORTS_CANDIDATE (POSITION(SELF.lastEntry) >= POSITION(PEER.lastEntry) && \
  (NO_REQUIRED_POSITION || POSITION(SELF.lastEntry) >= POSITION(PEER.requiredEntry)))
#define HAS_WON (SELF.phase == CANDIDATE && COUNT(SELF.responders) + 1 >= MAJORITY)
#define HAS_ALL_ANSWERS \
  (COUNT(SELF.responders) == REPLICAS - 1 - SELF.knowsLostNodes * LOST_NODES)
#define HAS_CURRENT_QUORUM \
  (COUNT(SELF.responders) == MAJORITY && SELF.areAllCurrent && SELF.hasLeaderAnswer)

/* The properties. Their names appear in the checker's output. */
hidden byte keepsCommittedEntries, hasMatchingLog, servesCurrentData, electsOnlyCompleteLogs;

/* Without a majority of the disks, the last direct commit on a remaining disk must survive. */
inline acceptUnavoidableLoss() {
  if
  :: IS_MAJORITY_LOST ->
    value = 0;
    for (i : 0 .. REPLICAS - 1) {
      value = value | (replicas[i].isDeclaredLost -> 0 : prefix[replicas[i].lastEntry])
    }
    value = value & prefix[committedEntry] & directCommits;
    do
    :: !HAS(value, committedEntry) -> committedEntry--
    :: else -> break
    od
  :: else
  fi
}

/* Ends a candidacy or a leadership. */
inline becomeFollower(replica) {
  for (i : 0 .. MAX_ENTRIES) {
    acknowledgers[i] = (IS_OWN_ENTRY(replica, i) -> 0 : acknowledgers[i])
  }
  if
  :: replica.phase > FOLLOWER -> replica.phase = FOLLOWER; replica.responders = 0
  :: else
  fi
}

inline adoptTerm(replica, newTerm) {
  if
  :: replica.phase >= RELEASED && newTerm > replica.term ->
    becomeFollower(replica);
    replica.term = newTerm;
    replica.hasVoted = false;
    replica.highestStoredTerm = MAX(replica.highestStoredTerm, replica.term)
  :: else
  fi
}

/* Pre-vote: no replica starts a term before a majority has stored the previous one. */
inline startCandidacy() {
  value = 0;
  for (i : 0 .. REPLICAS - 1) {
    value = value + (replicas[i].highestStoredTerm >= SELF.term)
  }
  if
  :: value >= MAJORITY ->
    value = SELF.term + 1;
    adoptTerm(SELF, value);
    SELF.hasVoted = true;
    SELF.phase = CANDIDATE
  :: else
  fi
}

inline requestVote() {
  adoptTerm(PEER, SELF.term);
  if
  :: !PEER.hasVoted && SUPPORTS_CANDIDATE ->
    PEER.hasVoted = true;
    SELF.responders = SELF.responders | BIT(peer)
  :: else
  fi
}

inline appendEntry() {
  entryCount++;
  entryTerm[entryCount] = SELF.term;
  prefix[entryCount] = prefix[SELF.lastEntry] | BIT(entryCount);
  SELF.lastEntry = entryCount
}

/* Sends the first entry that the peer lacks, if any, and records the acknowledgement. */
inline replicateEntry() {
  adoptTerm(PEER, SELF.term);
  value = prefix[SELF.lastEntry] & ~prefix[PEER.lastEntry];
  if
  :: value != 0 ->
    entry = 0;
    do
    :: !HAS(value, entry) -> entry++
    :: else -> break
    od;
    /* Raft compares only positions, so it would take such an entry for the leader's. */
    for (i : 0 .. MAX_ENTRIES) {
      hasMatchingLog = !(CONTAINS(PEER.lastEntry, i) && POSITION(i) == POSITION(entry));
      assert(hasMatchingLog)
    }
    PEER.lastEntry = entry
  :: else
  fi;
  for (i : 0 .. MAX_ENTRIES) {
    if
    :: IS_OWN_ENTRY(SELF, i) && CONTAINS(PEER.lastEntry, i) &&
        (SELF.phase == LEADER || !CONTAINS(committedEntry, i)) ->
      acknowledgers[i] = acknowledgers[i] | BIT(peer)
    :: else
    fi
  }
  finishCatchUp(PEER)
}

/* Commits the first entry of the leader's term that a majority has acknowledged, if any. */
inline commitEntry() {
  for (entry : 1 .. MAX_ENTRIES) {
    if
    :: IS_OWN_ENTRY(SELF, entry) && COUNT(acknowledgers[entry]) + 1 >= MAJORITY ->
      acknowledgers[entry] = 0;
      SELF.phase = COMMITTED_LEADER;
      /* A lost node that still runs can count an acknowledgement of a disk that is gone too. */
      keepsCommittedEntries = CONTAINS(entry, committedEntry) || CONTAINS(committedEntry, entry) ||
        SELF.isDeclaredLost && IS_MAJORITY_LOST;
      assert(keepsCommittedEntries);
      committedEntry = (CONTAINS(entry, committedEntry) -> entry : committedEntry);
      directCommits = directCommits | (MAX_DISK_LOSSES + LOST_NODES >= MAJORITY -> BIT(entry) : 0);
      acceptUnavoidableLoss();
      break
    :: else
    fi
  }
}

inline startRound(replica) {
  replica.responders = 0;
  /* It matters only if a majority is less than all the awaited answers. */
  replica.areAllCurrent = replica.phase <= RELEASED && REPLICAS > 3 && !replica.knowsLostNodes;
  replica.hasLeaderAnswer = false;
  replica.roundTerm = (replica.phase <= RELEASED -> replica.term : 0);
  replica.bestEntry =
    (replica.phase == SECOND_ROUND || replica.phase == RELEASED -> replica.lastEntry : 0)
}

inline restartProcess() {
  restartCount++;
  SELF.phase = (NO_GUARD -> FOLLOWER : (ONE_ROUND -> SECOND_ROUND : FIRST_ROUND));
  SELF.highestTerm = 0;
  SELF.hasSkippedVoter = false;
  SELF.requiredEntry = 0;
  SELF.committedAtStart = committedEntry;
  startRound(SELF)
}

inline sendProbe() {
  if
  :: !NO_DISCARD && PEER.phase >= CANDIDATE ->
    PEER.responders = PEER.responders & ~BIT(self);
    for (i : 0 .. MAX_ENTRIES) {
      acknowledgers[i] = acknowledgers[i] & ~(IS_OWN_ENTRY(PEER, i) -> BIT(self) : 0)
    }
  :: else
  fi;
  adoptTerm(PEER, SELF.term);
  SELF.responders = SELF.responders | BIT(peer);
  SELF.areAllCurrent = SELF.areAllCurrent && PEER.phase >= FOLLOWER;
  SELF.hasLeaderAnswer = SELF.areAllCurrent && (SELF.hasLeaderAnswer && PEER.term <= SELF.roundTerm ||
    PEER.phase == COMMITTED_LEADER && PEER.term >= SELF.roundTerm);
  SELF.roundTerm = MAX(SELF.roundTerm, PEER.term);
  if
  :: SELF.phase != FIRST_ROUND && POSITION(PEER.lastEntry) > POSITION(SELF.bestEntry) ->
    SELF.bestEntry = PEER.lastEntry
  :: else
  fi;
  if
  :: HAS_ALL_ANSWERS -> finishRound()
  :: else
  fi
}

inline releaseReplica() {
  value = MAX(SELF.highestTerm, SELF.roundTerm) + SELF.hasSkippedVoter;
  SELF.phase = RELEASED;
  adoptTerm(SELF, value);
  SELF.hasVoted = true;
  SELF.highestTerm = 0;
  SELF.hasSkippedVoter = false;
  SELF.requiredEntry = SELF.bestEntry
}

inline finishRound() {
  if
  :: SELF.phase == RELEASED ->
    SELF.requiredEntry = (POSITION(SELF.bestEntry) < POSITION(SELF.requiredEntry) ->
      SELF.bestEntry : SELF.requiredEntry)
  :: else ->
    SELF.hasSkippedVoter = SELF.hasSkippedVoter || !NO_TERM_SKIP && !HAS_ALL_ANSWERS;
    if
    :: SELF.phase == FIRST_ROUND -> SELF.highestTerm = SELF.roundTerm; SELF.phase = SECOND_ROUND
    :: else -> releaseReplica()
    fi
  fi;
  startRound(SELF);
  finishCatchUp(SELF)
}

inline finishCatchUp(recovering) {
  if
  :: recovering.phase == RELEASED &&
      POSITION(recovering.lastEntry) >= POSITION(recovering.requiredEntry) ->
    servesCurrentData = (prefix[recovering.committedAtStart] & prefix[committedEntry] &
      ~prefix[recovering.lastEntry]) == 0;
    assert(servesCurrentData);
    recovering.phase = FOLLOWER;
    recovering.requiredEntry = 0;
    recovering.committedAtStart = 0;
    startRound(recovering)
  :: else
  fi
}

/* Checks the next election too, even if the bounds do not let it take place. */
inline checkElectableLogs() {
  for (self : 0 .. REPLICAS - 1) {
    if
    :: SELF.phase >= FOLLOWER && !CONTAINS(SELF.lastEntry, committedEntry) &&
        !(SELF.isDeclaredLost && IS_MAJORITY_LOST) ->
      value = 0;
      for (peer : 0 .. REPLICAS - 1) {
        value = value + (PEER.phase >= RELEASED && !IS_BLOCKED && SUPPORTS_CANDIDATE)
      }
      electsOnlyCompleteLogs = value < MAJORITY &&
        !(HAS_WON && !SELF.isDeclaredLost && SELF.term >= entryTerm[committedEntry]);
      assert(electsOnlyCompleteLogs)
    :: else
    fi
  }
}

#define SWAP(field) \
  value = replicas[i].field; replicas[i].field = replicas[i + 1].field; replicas[i + 1].field = value
#define SWAP_BITS(set) set = set ^ (HAS(set, i) != HAS(set, i + 1) -> 3 << i : 0)
#define SORT_KEY(n) (replicas[n].phase << 22 | replicas[n].term << 19 | \
  replicas[n].lastEntry << 16 | replicas[n].highestStoredTerm << 13 | replicas[n].hasVoted << 12 | \
  replicas[n].isDeclaredLost << 11 | replicas[n].knowsLostNodes << 10 | \
  COUNT(replicas[n].responders) << 7 | HAS(acknowledgers[1], n) << 6 | \
  HAS(acknowledgers[MAX_ENTRIES - 1], n) << 5 | HAS(acknowledgers[MAX_ENTRIES], n) << 4 | \
  (replicas[n].phase != FOLLOWER -> 0 : HAS(replicas[0].responders, n) << 3 | \
    HAS(replicas[1].responders, n) << 2 | HAS(replicas[REPLICAS - 1].responders, n) << 1 | \
    HAS(replicas[REPLICAS - 2].responders, n)))

/* Symmetry reduction. No step depends on a replica's index, so any renumbering is sound. */
inline sortReplicas() {
  for (i : 0 .. REPLICAS - 1) { sortKeys[i] = SORT_KEY(i) }
  do
  :: isSwapped = false;
    for (i : 0 .. REPLICAS - 2) {
      if
      :: sortKeys[i] > sortKeys[i + 1] ->
        isSwapped = true;
        value = sortKeys[i]; sortKeys[i] = sortKeys[i + 1]; sortKeys[i + 1] = value;
        SWAP(term); SWAP(lastEntry); SWAP(hasVoted); SWAP(knowsLostNodes); SWAP(phase);
        SWAP(responders); SWAP(areAllCurrent); SWAP(roundTerm); SWAP(bestEntry);
        SWAP(hasLeaderAnswer); SWAP(highestTerm); SWAP(hasSkippedVoter); SWAP(requiredEntry);
        SWAP(highestStoredTerm); SWAP(committedAtStart); SWAP(isDeclaredLost);
#if DAMAGE
        SWAP(isDamaged); SWAP(unreportedEntry);
#endif
        for (j : 0 .. REPLICAS - 1) { SWAP_BITS(replicas[j].responders) }
        for (j : 0 .. MAX_ENTRIES) { SWAP_BITS(acknowledgers[j]) }
      :: else
      fi
    }
    if
    :: !isSwapped -> break
    :: else
    fi
  od
}

/* Sets "variable" to any value from 0 to "maximum". */
inline chooseValue(variable, maximum) {
  variable = 0;
  do
  :: variable < maximum -> variable++
  :: break
  od
}

active proctype runGroup() {
  byte self, peer, oldEntry, oldTerm;

  d_step {
    entryTerm[0] = 1;
    prefix[0] = BIT(0);
    for (i : 0 .. REPLICAS - 1) {
      replicas[i].term = 1;
      replicas[i].highestStoredTerm = 1;
      replicas[i].hasVoted = true;
      replicas[i].phase = FOLLOWER
    }
    replicas[REPLICAS - 1].phase = COMMITTED_LEADER
  }

  do
  :: atomic {
      chooseValue(self, REPLICAS - 1);
#if DAMAGE
      if
      :: SELF.isDamaged ->
        /* Its next process has either the whole log, or an empty one after a rebuild. */
        if
        :: SELF.lastEntry = SELF.unreportedEntry
        :: SELF.lastEntry = 0; SELF.term = 1; SELF.hasVoted = false
        fi;
        SELF.isDamaged = false;
        d_step { SELF.unreportedEntry = 0; acceptUnavoidableLoss(); startRound(SELF) }
        goto finishStep
      :: else
      fi;
#endif
      if
      :: d_step {
          (SELF.phase == FOLLOWER || SELF.phase == CANDIDATE) && SELF.term < MAX_TERM ->
          startCandidacy()
        }
      :: d_step {
          HAS_WON && entryCount < MAX_ENTRIES ->
          SELF.phase = LEADER; SELF.responders = 0; appendEntry()
        }
      :: d_step { SELF.phase == COMMITTED_LEADER && entryCount < MAX_ENTRIES -> appendEntry() }
      :: d_step { SELF.phase >= LEADER -> commitEntry(); skip }
      :: d_step { HAS_CURRENT_QUORUM -> finishRound() }
      :: d_step {
          CONFIRM_DISK && SELF.phase < RELEASED ->
          releaseReplica(); startRound(SELF); finishCatchUp(SELF)
        }
      :: d_step {
          lostCount < LOST_NODES && !SELF.isDeclaredLost ->
          SELF.isDeclaredLost = true; lostCount++; acceptUnavoidableLoss(); skip
        }
      :: d_step {
          LOST_NODES > 0 && lostCount == LOST_NODES && !SELF.isDeclaredLost &&
            !SELF.knowsLostNodes ->
          SELF.knowsLostNodes = true;
          if
          :: SELF.phase <= RELEASED -> startRound(SELF)
          :: else
          fi
        }
      :: d_step { restartCount < MAX_RESTARTS -> becomeFollower(SELF); restartProcess() }
#if DAMAGE
      :: restartCount < MAX_RESTARTS && diskLossCount < MAX_DISK_LOSSES ->
        chooseValue(oldEntry, entryCount);
        SELF.isDamaged = true;
        d_step {
          becomeFollower(SELF);
          diskLossCount++;
          SELF.unreportedEntry = SELF.lastEntry;
          SELF.lastEntry = (CONTAINS(SELF.lastEntry, oldEntry) -> oldEntry : 0);
          acceptUnavoidableLoss();
          restartProcess()
        }
#endif
      :: !DAMAGE && restartCount < MAX_RESTARTS && diskLossCount < MAX_DISK_LOSSES ->
        /* The disk goes back to any earlier term, with any log of that term or of an earlier one. */
        chooseValue(oldTerm, SELF.term);
        chooseValue(oldEntry, entryCount);
        if
        :: SELF.knowsLostNodes = false
        :: SELF.knowsLostNodes
        fi;
        d_step {
          becomeFollower(SELF);
          diskLossCount++;
          SELF.term = MAX(oldTerm, 1);
          SELF.lastEntry = (entryTerm[oldEntry] <= oldTerm -> oldEntry : 0);
          SELF.hasVoted = false;
          acceptUnavoidableLoss();
          restartProcess()
        }
      :: chooseValue(peer, REPLICAS - 1);
        if
        :: peer == self || IS_BLOCKED -> goto finishStep
        :: else
        fi;
        if
        :: d_step { PEER.phase >= RELEASED && PEER.term < SELF.term -> adoptTerm(PEER, SELF.term) }
        :: d_step {
            SELF.phase == CANDIDATE && PEER.phase >= RELEASED && PEER.term <= SELF.term ->
            requestVote()
          }
        :: d_step {
            SELF.phase >= LEADER && PEER.phase >= RELEASED && PEER.term <= SELF.term ->
            replicateEntry()
          }
        :: d_step {
            /* A released replica's round has an effect only if it can lower requiredEntry. */
            (SELF.phase < RELEASED || POSITION(PEER.lastEntry) < POSITION(SELF.requiredEntry)) &&
              !HAS(SELF.responders, peer) && SELF.knowsLostNodes == PEER.knowsLostNodes ->
            sendProbe()
          }
        :: else -> goto finishStep
        fi
      fi;
      d_step { checkElectableLogs(); sortReplicas(); skip }
finishStep:
      self = 0; peer = 0; oldEntry = 0; oldTerm = 0
    }
  od
}
