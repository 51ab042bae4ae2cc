/* One partition's requests to the quorum, which may be delayed, lost and repeated. GuardModelIT checks it.
 *
 * Copy 0 leads, and saves one write. A request that has once been sent may arrive at any time and any number of times, whether or
 * not its sender still runs. That covers changes of the in-sync set, heartbeats, registrations, and the supervisor's elections
 * and moves. Answers and metadata reach the leader late and apart. A deposed leader of the quorum answers from any state that
 * it once had, unless the answer must wait for a record to be committed.
 *
 * Copy 1's node may restart once, and find that its copy has lost the write.
 *
 * Safety: a copy that is elected has the write if that was saved.
 *
 * Each of these takes one defence away, and must then fail:
 *   NO_RISE        a refusal leaves the partition's epoch alone (FinalRefusals)
 *   NO_WAITING     metadata of the same epoch settles a request (GuardedPartition)
 *   NO_SECOND_LOOK a node trusts what it saw of its copies before it registered (Repairs)
 *
 * Left out: what follows an election, which makes all these requests void; and the disks' faults, which guard.pml has.
 */
#ifndef EPOCHS
#define EPOCHS 7
#endif
#define bit(i) (1 << (i))
#define among(set, i) (((set) & bit(i)) != 0)
#define size(set) (among(set, 0) + among(set, 1) + among(set, 2))
#define NONE 0

#define REFUSED 1
#define ACCEPTED 2

#define RUNS 0
#define DOWN 1
#define LOOKED 2 /* it has seen whether the quorum counts on its copy */
#define REGISTERED 3

/* The quorum */
byte epoch, isr = 7, elr, fenced;
byte isrAt[EPOCHS] = 7;
byte fencedAt[EPOCHS]; /* those that were fenced at any time in that epoch */
bool registeredAgain;  /* copy 1's node has its second broker epoch */

/* The network: for each epoch, a bit for each set that was asked for, with copy 1's first or second broker epoch */
byte sent[EPOCHS], sentAgain[EPOCHS];
byte answer;

/* The leader */
byte knownEpoch, knownIsr = 7, heardEpoch, asked;
bool askedAgain, fetchedAgain;

byte has, stage;
bool saved, damaged, counted;

#define holds(i) (among(isr, i) || among(elr, i))
#define runs(i) (i != 1 || stage == RUNS)
#define restarted (registeredAgain && stage == RUNS)
#define current(i) (!saved || among(has, i))
#define mayRise (epoch < EPOCHS - 1)
#define ineligible(set, again) (((set) & fenced) != 0 || (among(set, 1) && (again) != registeredAgain))
#define isLive(set, again) (asked == (set) && askedAgain == (again) && knownEpoch == epoch && answer == NONE)

inline remember() {
#ifdef NO_RISE
  fencedAt[epoch] = fencedAt[epoch] | fenced
#else
  skip
#endif
}
inline rise() { sent[epoch] = 0; sentAgain[epoch] = 0; epoch++; isrAt[epoch] = isr; remember() }
inline become(set) { elr = (size(set) >= 2 -> 0 : (elr | isr) & ~(set)); isr = set; rise() }
inline fence(i) {
  fenced = fenced | bit(i);
  if :: among(isr, i) -> become(isr & ~bit(i)) :: else -> remember() fi
}
inline ask(set) {
  asked = set; askedAgain = fetchedAgain;
  if
  :: knownEpoch < epoch
  :: knownEpoch == epoch && askedAgain -> sentAgain[epoch] = sentAgain[epoch] | bit(asked)
  :: else -> sent[epoch] = sent[epoch] | bit(asked)
  fi
}
inline forget() { asked = NONE; askedAgain = false; answer = NONE }

/* The attempt that arrives may be the one whose answer the leader awaits, or one that it has given up. */
inline arrive(set, again) {
  if
  :: ineligible(set, again) ->
       if :: isLive(set, again) -> answer = REFUSED :: skip fi;
#ifndef NO_RISE
       rise()
#endif
  :: else ->
       if :: isLive(set, again) -> answer = ACCEPTED :: skip fi;
       become(set)
  fi
}

/* Requests of other epochs are refused in a way that settles nothing. */
proctype request(byte set) {
end: do
  :: atomic { mayRise && among(sent[epoch], set) -> arrive(set, false) }
  :: atomic { mayRise && among(sentAgain[epoch], set) -> arrive(set, true) }
  od
}

proctype follower(byte i) {
end: do
  :: d_step { runs(i) && (saved || !among(has, i)) -> has = has | bit(i) }
  /* A fetch may be late too, so its sender needn't run. */
  :: d_step { asked == NONE && !among(knownIsr, i) && (current(i) || (i == 1 && counted && !fetchedAgain)) ->
       ask(knownIsr | bit(i)) }
  :: d_step { asked == NONE && among(knownIsr, i) -> ask(knownIsr & ~bit(i)) }
  /* A session ends or the node is benched, and a heartbeat of its registered process arrives. */
  :: d_step { mayRise && !among(fenced, i) -> fence(i) }
  :: d_step { among(fenced, i) && (i != 1 || !registeredAgain || stage == RUNS) -> fenced = fenced & ~bit(i) }
  /* An election, by the quorum itself or for the supervisor */
  :: d_step { runs(i) && !among(fenced, i) && holds(i) -> assert(!saved || among(has, i)) }
  od
}

active proctype leader() {
end: do
  :: d_step { !saved && size(knownIsr) >= 2 && ((knownIsr | asked) & ~(has | 1)) == 0 -> saved = true }
  :: d_step { answer == REFUSED -> forget() }
  :: d_step { answer == ACCEPTED -> knownIsr = asked; knownEpoch++; forget() }
#ifdef NO_RISE
  :: d_step { answer == NONE && (asked & fencedAt[knownEpoch]) != 0 -> answer = REFUSED }
#endif
  :: d_step { heardEpoch < epoch ->
       heardEpoch++;
       if
#ifdef NO_WAITING
       :: heardEpoch >= knownEpoch ->
#else
       :: heardEpoch > knownEpoch ->
#endif
            knownEpoch = heardEpoch; knownIsr = isrAt[heardEpoch]; forget()
       :: else
       fi }
  :: d_step { restarted && !fetchedAgain -> fetchedAgain = true }
  /* The supervisor changes the order of the copies. */
  :: d_step { mayRise -> rise() }
  od
}

active proctype restart() {
end: do
  :: atomic { stage == RUNS && !registeredAgain ->
       stage = DOWN; counted = among(has, 1);
       if :: counted -> damaged = true :: skip fi }
  /* A copy that the quorum counts on is replaced by another's. Any other is dropped. */
  :: d_step { stage == DOWN -> stage = LOOKED; damaged = damaged && !holds(1) }
  :: d_step { stage == LOOKED && mayRise -> fence(1); registeredAgain = true; stage = REGISTERED }
  :: d_step { stage == REGISTERED ->
       if
#ifndef NO_SECOND_LOOK
       :: damaged && holds(1)
#endif
       :: else -> has = (damaged -> has & ~bit(1) : has)
       fi;
       damaged = false; stage = RUNS }
  od
}

init {
  atomic { run follower(1); run follower(2); run request(1); run request(3); run request(5); run request(7) }
}
