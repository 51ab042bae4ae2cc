# Refusing programs from before 0.3.0

**The problem.** Several fixes of 0.3.0 held only if no older program ran: [W56](bugs/W56-session-after-a-loss.md),
[W78](bugs/W78-old-writer-uses-failed-push.md), [S13](bugs/S13-rollback.md), [S43](bugs/S43-emptied-server-as-witness.md),
[S46](bugs/S46-late-old-server-skips-writes.md), [W94](bugs/W94-lag-omits-a-canary-abroad.md), and ordered deletes, which an old pusher forgot.
Those programs must be refused, while programs of 0.3.0 must work through and after a rolling upgrade. But 0.3.0 doesn't state its release.

## What tells them apart

This comes from the three releases' sources.

| Where | 0.1.0 | 0.2.0 | 0.3.0 |
|---|---|---|---|
| The hello | alike | alike | alike |
| A poll for the state, its reply, a command, a server's report | no position | a position without a format | format 3 |
| A fetch of a stream | no count of losses | none | a count |
| A batch-get | no trailer | alike | alike |
| A node's check-in | none | alike | alike |
| Kafka's client id, software version and request timeout, and a plain write's batch | alike | alike | alike |

So the log can't know an old writer by anything that it sends.

## The choice

- Polls, commands, reports and fetches of old programs are refused, and so are batch-gets of 0.1.0. New programs take no state from an old node, and count no old server as a witness.
- The error is `CONFLICT`. A client of 0.2.0 takes that for a lost control log, and then refuses its own writes with the error's text. That is what keeps it from the log.
- A client of 0.1.0 has no such rule. It gets one last state without datasets, and the error after that.
- The log refuses the one unsafe write that it can see, under the schema of a push that isn't served. The error is one that producers retry, since a sound writer may hear of an activation before the log does.
- In format 4 a server or log node whose check-in names no format may not start. That includes 0.3.0, whose servers were turned away by then in any case.
- A new node doesn't start while an old controller serves the state, so a rolling upgrade that skips 0.3.0 stops before it has changed a file.
- New programs name their format in the hello's unused frame id, in check-ins and in Kafka's client id. Nothing reads the first and the last yet.

## Options that lost

- **Marking new hellos and batches, and refusing all others.** It is the only whole refusal, but it stops the clients of 0.3.0. The release after this one can do it.
- **A longer hello.** A node of 0.3.0 would take the added bytes for a part of the cluster's id.
- **A random client id.** Kafka keeps meters for each id for an hour, so every command would add some. A counter in each process does not.
- **A state without datasets for 0.2.0 too.** Its error would say that the dataset doesn't exist, and 0.2.0 refuses a state that is marked as partial.

## What is left

A running client of 0.2.0 goes on reading by its last routing. A writer from before 0.3.0 that has reached no upgraded server or controller goes on
writing, and W56 can then still happen. A log node of 0.1.0 doesn't check in, and no node does while all controllers are down.

The checks of the format in clients and tools stay. A cluster that is started on old data is in its old format until every region has voted.

## What format 4 broke for 0.3.0

A caller that can't fold the newest format gets a snapshot at each change of note. A horizon's move is none, which didn't matter to 0.2.0. But a client
of 0.3.0 would have refused every token that a newer client had shortened. It now gets a snapshot for those too.
And the records that resume a lost control log bore the newest format, which would have stopped the controllers of 0.3.0 during an upgrade.

## Refusing 0.3.0

Release 0.4.0 served programs of 0.3.0 in part, by a list of the features that they would misread. The list had holes ([W666](bugs/W666-old-reader-counts-another-label.md), W667 and S636).
Release 0.5.0 refuses them whole, by the format in the hello, and the list, the altered state and the lone polls of followers are gone. Only a poll for the state gets past the hello,
since the answer to that is what stops an old client's writes.

The log refuses a stream's records from a producer whose client id names no release, if a replica would apply them. So an old writer that reaches no other node stops too, which ends what was left of W56.
`StrangersIT.aWriteOfAProgramThatNamesNoReleaseIsRefused` failed before. Other programs' junk is still saved and skipped. Each append costs one more comparison of a prefix.

## Refusing 0.4.0

Release 0.6.0 refuses it whole, by the same hello. `OldReaders`, the altered state and the refusals of single calls are gone. A saved state that 0.5.0 had altered is still recognised, since it is stored data.
A check-in now gets past the hello too. A node takes a failed check-in for an absent controller and starts, so the refusal must come as an answer.
The log refuses a write without a stamp, which covers every release before 0.5.0. See [the gate](format-gate.md) for programs of 0.5.0.

## Refusing 0.5.0

Release 0.7.0 refuses it whole, by the same hello, and the log refuses its writes by the format in Kafka's client id. Gone are the refusals of single loads, the walk over a record's tags for a feed's mark, `Call.known_format`, the gateway's `no_rewind`, and the client's saving of a write without counts on servers that have no watches.
Format 5 stays the one that nothing holds back. A cluster of 0.6.0 may have stayed there for its certificates, so it votes for 5 or 7, and a cluster in 6 simply waits for 7.
CI still builds 0.5.0, since only that release can make certificates that state no role and are valid today (`SecureUpgradeIT`).
