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

**Reading one's own writes** cost a few lines, since the log returns each write's offset. It is optional, because such
a read has to wait for the feed.

## A wrong guess

At first a session was tied to a dataset when a read *started*. If the dataset had just been deleted and created
again, the read restarted on the new one and then refused its own, still empty, session. A read now ties the session
only when it has an answer.
