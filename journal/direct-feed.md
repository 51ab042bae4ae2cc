# Followers pull chunks from the leader's store

## The problem

One replica per partition and region should read the log, and pass it on. That leader can pause for 20 s and wake beside
its successor, and hundreds of replicas can need a rebuild at once. The public bug histories of similar systems show
where this goes wrong: a position saved apart from its data, a role that changes in the middle of a record or a copy,
readiness judged from a cached value, and a full copy that never catches up with the writes behind it.

## Options

| Option | For | Against |
|---|---|---|
| Every replica reads Kafka | No feed at all | Three times the readers on each broker, and a mass rebuild lands on the log that live writes need |
| Venice: the leader republishes to a second Kafka topic | Followers are plain consumers | Every write goes through Kafka twice. There is no fencing, so a new leader waits for 300 s of silence |
| The leader pushes from a buffer in memory, under terms from the controller | Lowest latency | A second mechanism for whoever falls off the buffer, and a third for rebuilds. A takeover needs a controller |
| Rebuild from a snapshot of files, then replay | Copies at disk speed | Files must be pinned against compaction, and the hand-over to the live feed is a state of its own |
| **Pull `[from, to)` chunks from a peer's store** | One mechanism for the feed, catch-up and rebuild. Resumes anywhere, from any peer | The store must keep offset order through compaction, and a rebuild re-indexes what it copies |

## The choice

Pulling. A chunk depends on the log alone and is applied only where it continues the position, so who leads is a matter
of efficiency and never of safety. The starting design had terms; nothing was left for them to do. The order of the line
and a freshness figure choose the source.

Compaction makes a copied range lack entries whose successors come later. A chunk therefore says by which position those
have arrived, and a replica refuses reads until then. One case remains: a partial update read from the log needs the
key's earlier writes, which such a copy may lack. The replica waits 10 s for a peer, and then starts again from nothing.

## Smaller decisions

**An unknown schema.** Waiting for ever lets one bad record stall a partition. Skipping once the control state is newer
than the record ends the stall, but a replica rebuilt after a later schema took that id would accept the record. So
writes carry the schema's fingerprint, which nobody knows before the schema exists.

**Two budgets, one for each direction.** With one, two servers that copy from each other could each hold all their slots
while waiting for the other's. A follower also waits for a push's next block outside the budget, or a slow push would
hold every slot.

**Damage discards the whole replica**, not the one store. It copies a few GB too many on a rare event, and needs no state
in which a replica has half of its stores.

**A digest at an exact position** can't be cut from a peer's chunk, whose clock and epoch are those of its end. The
replica reads the last few records from the log itself.

## Measured

On one 32-core machine shared with other builds (load average 50 to 130), with 3 regions of 4 servers, 12 partitions and a
push of 480 MB. These are single runs, and say little about a quiet machine.

| | |
|---|---|
| A server is paused; 100 writes are saved; all are readable in its region | 0.6 to 1.7 s after the save, in 6 pauses |
| The same with no fault | 0.07 to 0.25 s, polled over HTTP |
| A wiped server copies 9 replicas, 362 MB | 5.8 s at a load average of 130, with no batch byte from the log |
| An idle server with 9 replicas, a minute after its start | About 6% of a core, and 3% more in the JIT compiler |

Not measured: a rebuild against a plain file copy, and read latency during one. The budgets' thresholds are a judgement.
Each region's heartbeat wakes every follower, which is the first thing to cut if idle cost matters.
