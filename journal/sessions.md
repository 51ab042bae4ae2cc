# Sessions

## The problem

A reader moves between replicas, versions and regions, and each stands at its own position. Without help, a key can
show a write and then lose it again. Tarn promises that it never does within a session, without relying on a clock, a
lease or a current routing map.

## Options

None but the chosen one was built, so there are no comparative measurements.

| Option | For | Against |
|---|---|---|
| No guarantee, as in Venice | No state | Not the promise |
| Stick to one replica | No state in the request | Fails just when it is needed: when that replica dies |
| Read from leaders only | Simple | A third of the replicas serve, a new leader may trail the old one, and regions still differ |
| One timestamp per session | A tiny token | Depends on clocks, and the slowest partition holds up all |
| Per partition, the *replica's* position at the last read | Needs nothing per key | Every read raises the floor, so a replica that is one heartbeat behind refuses, even for keys that nobody writes |
| Per key, the offset seen | Never refuses needlessly | Grows without bound |
| **Per partition, the highest offset of a write seen, and a version floor** | Bounded; reads from the base cost nothing | A fresh write to one key makes the session picky about its whole partition for a moment |

The last works because a partition has one order in all regions, so an offset means the same everywhere. A rollback
is a higher version number, so one floor covers swaps and rollbacks alike.

## Choices within it

**Token.** A format byte, the dataset's id, the floor, a pair of varints for each partition that has a position, and a
CRC32C, in base64url: 19 characters when empty. It is not signed. A forger can only make their own reads wait for the
timeout, and a signature would need a key shared by every client.

**A replica that is behind refuses at once the first time.** If it waited, the client could not tell the wait from a
stall, and would hedge and suspect a healthy server. Some other local replica usually showed the write. Retries let
the server wait 20 ms, which is less than a trip to another region.

**When nobody has the position, wait.** The write is in the log, so some replica will have it once the log has failed
over. The default timeout of 10 s is chosen to outlast that. Two ways to shorten the wait were not built: replicas
that delay applying their feed, which adds lag for everyone, and sessions that keep recent values, which a token
can't carry.

## Reading one's own writes when the log dies

The log returns each write's offset, so at first a session simply took that as its floor. A 30-minute random run then
failed 2 reads with `SESSION_AHEAD` as all log nodes were killed. The simulation confirmed the guess in 6 of 10 seeds:
the write was saved, no leader had fetched it, and so its only copies were down. The session had been told "saved", so it
could neither be served nor let off.

| Option | Why not |
|---|---|
| The session keeps its recent writes | Works for puts and deletes in one process. A partial update laid over an older state shows a row that never existed, and a token can't carry values |
| The writer hands the record to a replica | The replica lacks the offsets before it, and a store with a gap may not serve |
| Leaders fetch at once | Narrows the window and doesn't close it |
| **The write ends only once a replica has it** | Chosen. It covers partial updates, swaps and tokens alike, as the read path doesn't change |

If the log dies in between, the outcome is "unknown", which callers must handle anyway: the same happens when it dies a
moment sooner. Slow or dead replicas must not turn saved writes into unknown ones, so after 500 ms an acknowledged heartbeat
counts instead.

The wait is about one fetch, 100 ms. A Redis connection answers its pipeline in turns of 1,000 commands, so that would cap it
near 10,000 writes a second, and one without a pipeline near 10. Callers who asked for no session therefore didn't wait at first.
Since [O12](bugs/O12-sessions-that-fail.md) they do.

## A wrong guess

At first a session was tied to a dataset when a read *started*. If the dataset had just been deleted and created
again, the read restarted on the new one and then refused its own, still empty, session. A read now ties the session
only when it has an answer.

## A token at 4,500 partitions

A session that had read streamed values in every partition had a token of over 30 KB, for life.

| Option | Why not |
|---|---|
| Positions relative to the version's cut | Saves about a third |
| Drop a position after some time | A replica that is cut off could then take the session back |
| Record the streams' ends in the control log every few seconds | 4,500 offsets each time, in every node's state |
| Heartbeats carry a control offset, and servers compare it | Exact, and needs no lag. But it changes the stream, the feed, the store and the request |
| **Name a control record that was saved after the old writes, and take only answers whose lag covers it** | Chosen. It is all in the client |

In `LargeTokenTest` a session of 200 keys a second on 4,500 partitions passes 10,000 characters, and is then under 1,300. A
session whose keys were all written in the last 20 s gains nothing. The price is that a new client can't tell how long ago that
record was saved, and so needs an answer that is fresher than its own start.

That choice rested on lag, and so on clocks. [W12](bugs/W12-suspension-understates-lag.md) replaced it by positions in the control log.
