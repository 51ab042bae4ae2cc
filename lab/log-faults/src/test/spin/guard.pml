/* The guard (Judge, Guard, Testimony, Repairs) over Kafka's rules for one partition. GuardModelIT checks it.
 *
 * Nodes 0 to 2 vote, one in each region. With NON_VOTER, region 0's copy is on node 3, which doesn't.
 * Any node may crash at any time. FAULTS times a stopped node's disk fails, in one region at a time: it comes back
 * empty, without the partition's files, or, in region 0, as an older copy or snapshot.
 *
 * Safety: a leader has every saved write. Liveness: once faults stop, the log doesn't come to rest short of full health.
 * With REGION_LOST no disk fails, but region 2 never returns, and the other two must go on.
 *
 * NO_SERVERS, NO_INVENTORY and NO_CATCH_UP each take one defence away, and must then fail.
 *
 * Left out: Kafka's metadata is one durable state; a tick and the inventory reach the disks, and a write reaches a
 * server, before the next fault.
 */
#ifdef NON_VOTER
#define NODES 4
#define COPY0 3
#else
#define NODES 3
#define COPY0 0
#endif
#ifndef FAULTS
#define FAULTS 2
#endif
#define NOBODY 9

/* DiskPhase */
#define NEW 0
#define JOINED 1
#define COPIED 2
#define LOST 3
#define REPLACED 4

#define DOWN 0
#define JUDGING 1
#define ADMITTED 2 /* it takes part in the quorum, and its broker has not registered */
#define SERVING 3

#define HAS_VOTE 0
#define FORMER_SELF_VOTES 1
#define NO_VOTE 2

byte stage[NODES] = SERVING, phase[NODES] = JOINED, vote[NODES];
bool has[NODES];      /* it holds the one write */
bool damaged[NODES];  /* its inventory lists files that are gone */
bool vouched[NODES], isr[NODES], elr[NODES];
bool ranSince[NODES]; /* since the snapshot, and this node has witnessed it. Only region 0 is ever rolled back */
bool old[NODES];
bool saved, calm;
byte leader = COPY0, lastLeader = COPY0, faults, hurtRegion = NOBODY;
byte snapshotOf = NOBODY;
bool snapshotHas;

#define region(i) (i % 3)
#define holdsCopy(i) (i == COPY0 || i == 1 || i == 2)
#define up(i) (stage[i] != DOWN)
#define serves(i) (stage[i] == SERVING)
#define votes(i) (stage[i] >= ADMITTED && vote[i] == HAS_VOTE)
#define voters ((vote[0] != NO_VOTE) + (vote[1] != NO_VOTE) + (vote[2] != NO_VOTE))
#define quorum (2 * (votes(0) + votes(1) + votes(2)) > voters)
#define remembers(v) (up(v) && phase[v] != NEW && phase[v] != LOST)
#define sound(v) (stage[v] >= ADMITTED && phase[v] == JOINED)
#define otherVoters(test, i) ((i != 0 && test(0)) + (i != 1 && test(1)) + (i != 2 && test(2)))
#define allWitness(i) (otherVoters(remembers, i) == (i < 3 -> 2 : 3))
#define mostWitness(i) (otherVoters(remembers, i) + (i < 3) >= 2)
#define quorumIsSound(i) (otherVoters(sound, i) >= 2)
#define accuses(v) (up(v) && ranSince[v])
#define accused(i) (old[i] && (accuses(0) || accuses(1) || accuses(2) || accuses(COPY0)))
#define belongs(v) (up(v) && phase[v] != NEW)
#define inSync (isr[COPY0] + isr[1] + isr[2])
#define holder(i) (isr[i] || elr[i] || (inSync + elr[COPY0] + elr[1] + elr[2] == 0 && lastLeader == i))
#define otherCopies(test, i) ((i != COPY0 && test(COPY0)) || (i != 1 && test(1)) || (i != 2 && test(2)))
#define soundHolder(v) (holder(v) && sound(v))
#define wholeHolder(v) (soundHolder(v) && !damaged[v])
#define wholeHolderWithWrite(v) (wholeHolder(v) && has[v])
#define reaches(v) (remembers(v) && (has[v] || damaged[v]))
#define well(i) (phase[i] == JOINED && serves(i) && (isr[i] || !holdsCopy(i)) && vote[i] == HAS_VOTE)

#ifdef NO_SERVERS
#define serversAgree true
#else
#define serversAgree (!saved || reaches(COPY0) || reaches(1) || reaches(2))
#endif

#ifdef REGION_LOST
#define mayFail(i) false
#define mayStart(i) (i != 2 || !calm)
#define healthy (well(0) && well(COPY0) && well(1) && leader != NOBODY)
#else
#define mayFail(i) (!calm && !up(i) && faults < FAULTS && (hurtRegion == NOBODY || hurtRegion == region(i)))
#define mayStart(i) true
#define healthy (well(0) && well(COPY0) && well(1) && well(2) && leader != NOBODY)
#endif

inline fail(i) { faults++; hurtRegion = region(i) }
inline loseVote(i) { if :: i < 3 && vote[i] == HAS_VOTE -> vote[i] = FORMER_SELF_VOTES :: else fi }
inline admit(i) { stage[i] = ADMITTED; vouched[i] = phase[i] == JOINED }
inline leave(i) {
  isr[i] = false; elr[i] = inSync < 2;
  if :: leader == i -> leader = NOBODY :: else fi
}
/* The snapshot's node ticks. Voters hear every node, and every node hears the voters. */
inline tick() {
  if
  :: snapshotOf != NOBODY && stage[snapshotOf] >= ADMITTED ->
       ranSince[0] = ranSince[0] || (up(0) && snapshotOf != 0);
       ranSince[1] = ranSince[1] || up(1);
       ranSince[2] = ranSince[2] || up(2);
       ranSince[COPY0] = ranSince[COPY0] || (stage[COPY0] >= ADMITTED && snapshotOf != COPY0)
  :: else
  fi
}
inline forgetTicks() { ranSince[0] = false; ranSince[1] = false; ranSince[2] = false; ranSince[COPY0] = false }

proctype node(byte i) {
end: do
  :: d_step { !calm && up(i) -> stage[i] = DOWN; vouched[i] = false }
  :: d_step { !up(i) && mayStart(i) -> stage[i] = JUDGING }

  /* Disk faults */
  :: d_step { mayFail(i) ->
       fail(i); phase[i] = NEW; has[i] = false; damaged[i] = false; ranSince[i] = false; old[i] = false; loseVote(i);
       if :: snapshotOf == i -> snapshotOf = NOBODY; snapshotHas = false; forgetTicks() :: else fi }
  :: d_step { mayFail(i) && has[i] ->
       fail(i); has[i] = false;
#ifndef NO_INVENTORY
       damaged[i] = true
#endif
     }
  :: d_step { !calm && faults == 0 && region(i) == 0 && snapshotOf == NOBODY -> snapshotOf = i; snapshotHas = has[i] }
  :: atomic { snapshotOf == i && mayFail(i) ->
       fail(i); old[i] = true; has[i] = snapshotHas; damaged[i] = false; snapshotOf = NOBODY; snapshotHas = false;
       if :: phase[i] = COPIED :: phase[i] = JOINED fi }

  /* Judge */
  :: d_step { stage[i] == JUDGING && phase[i] != LOST && accused(i) -> phase[i] = LOST }
  :: d_step { stage[i] == JUDGING && phase[i] == NEW && otherVoters(belongs, i) > 0 -> phase[i] = LOST }
  :: d_step { stage[i] == JUDGING && phase[i] == COPIED && allWitness(i) -> phase[i] = LOST }
  :: d_step { stage[i] == JUDGING && (phase[i] == JOINED || phase[i] == REPLACED) && !accused(i) &&
       (allWitness(i) || quorumIsSound(i) || (mostWitness(i) && serversAgree)) ->
       if :: old[i] -> old[i] = false; forgetTicks() :: else fi;
       /* In doubt it also compares its copy with those at hand. */
       damaged[i] = damaged[i] ||
         (!allWitness(i) && !quorumIsSound(i) && holdsCopy(i) && !has[i] && otherCopies(reaches, i));
       admit(i) }
  :: d_step { stage[i] == JUDGING && phase[i] == LOST && quorumIsSound(i) &&
       (!holder(i) || otherCopies(soundHolder, i)) ->
       if :: old[i] -> old[i] = false; forgetTicks() :: else fi;
       phase[i] = REPLACED; loseVote(i); admit(i); tick();
       ranSince[i] = accuses(0) || accuses(1) || accuses(2) }

  /* Repairs */
  :: d_step { quorum && stage[i] == ADMITTED && damaged[i] && (!vouched[i] || !holder(i)) -> damaged[i] = false }
  :: d_step { quorum && stage[i] == ADMITTED && damaged[i] && !isr[i] && otherCopies(wholeHolder, i) ->
       damaged[i] = false; has[i] = otherCopies(wholeHolderWithWrite, i); tick() }

  /* Kafka */
  :: d_step { quorum && isr[i] && (!serves(i) || (!calm && leader != i && leader != NOBODY)) -> leave(i) }
  :: atomic { quorum && stage[i] == ADMITTED && !isr[i] && !damaged[i] ->
       elr[i] = elr[i] && vouched[i]; vouched[i] = false; stage[i] = SERVING;
#ifdef NO_CATCH_UP
       /* On old metadata it takes its copy for a stray. */
       if :: i == 3 -> has[i] = false :: skip fi
#endif
     }
  :: d_step { quorum && stage[i] >= ADMITTED && vote[i] != HAS_VOTE ->
       vote[i] = (vote[i] == FORMER_SELF_VOTES -> NO_VOTE : HAS_VOTE) }
  :: d_step { serves(i) && vote[i] == HAS_VOTE && phase[i] == REPLACED -> phase[i] = JOINED }
  :: d_step { quorum && leader == NOBODY && serves(i) && (isr[i] || (inSync == 0 && holder(i))) ->
       leader = i; lastLeader = i; isr[i] = true; elr[i] = false; assert(has[i] == saved) }
  :: d_step { quorum && leader != NOBODY && serves(leader) && holdsCopy(i) && serves(i) && !isr[i] ->
       has[i] = has[leader]; isr[i] = true; elr[COPY0] = false; elr[1] = false; elr[2] = false;
       if :: i == snapshotOf -> tick() :: else fi }
  /* A leader without a quorum soon gives way, so a write needs one. */
  :: d_step { !calm && !saved && quorum && leader == i && inSync >= 2 &&
       (!isr[COPY0] || serves(COPY0)) && (!isr[1] || serves(1)) && (!isr[2] || serves(2)) ->
       saved = true; has[COPY0] = isr[COPY0]; has[1] = isr[1]; has[2] = isr[2]; tick() }
  od
}

init {
  atomic {
    isr[COPY0] = true; isr[1] = true; isr[2] = true;
    run node(0); run node(1); run node(2);
#ifdef NON_VOTER
    run node(3)
#endif
  }
  do
  :: d_step { hurtRegion != NOBODY && well(hurtRegion) && (hurtRegion != 0 || well(COPY0)) -> hurtRegion = NOBODY }
#ifdef REGION_LOST
  :: d_step { !calm && !up(2) -> calm = true }
#else
  :: d_step { !calm -> calm = true }
#endif
  :: timeout -> assert(healthy); break
  od
}
