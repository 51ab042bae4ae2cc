# One log, one identity

## The problem

Release 0.1.0 tied nothing to the log that it came from, and each node trusted its own cluster file. Tried as an operator
would: a controller with a one-region file made topics with one copy; a deleted control log was founded again, after which the
janitor deleted every dataset's topics; a stream that was made anew took writes at offsets that replicas had already used; and a
drain that had waited at a paused controller undid a later restore.

## Changing the fold under a running cluster

Every node folds the same records, so a new rule would make old and new nodes disagree during a rolling upgrade.

| Option | Against it |
|---|---|
| An upgrade command, as Kafka has | A cluster whose operator doesn't run it stays unprotected |
| Go on by itself once no old client has polled for a while | A nightly job with the old jar is never seen, and then breaks |
| **Go on by itself once controllers and servers are new, and give old callers snapshots** | Chosen. It costs an old client the whole state at each change |

An old server and an old client poll alike, and the server must not carry on: it would skip stream records of a newer format.
It does that only while its state is current, so old callers get no freshness. Clients don't need it.

The first version voted as soon as no server in the state was old, which in a test was before any had reported.

## A log that lost its end

An id tells another log, but not an older copy of the same one, and offsets stop telling once that has grown again. A hash
chain over the records would be exact, but can be compared only within the 1,024 records that a node keeps, about three
minutes. Claims serve as Raft's terms do: a rewound log stops every running controller, so new claims follow the cut. A loss
of only the last few records, with no claim among those that replace them, goes unseen.

## A topic that was made anew

Kafka's clients follow the name in silence. Polling the topic's id from each of 4,500 servers would cost much, and leave a
window. Checking that offsets rise misses a client's first write to a partition. The producer does know the id, and shows its
metadata to a partitioner. So a record without a partition is offered after each metadata update, and a partitioner stops it
and hands the metadata back. The id is checked before a send and again at its acknowledgement, since a record may wait through
the deletion. As nothing of Tarn's then writes to the new topic, readers need no check.

A broker that says "no such topic" may only be behind, and that verdict halts replicas for good. The audit therefore asks
Kafka's controller, by validating a request to create the topic. At a start of the log, the two did disagree.

## Putting settings back

Refusing writes doesn't stop a shortened retention from deleting what is already saved. Kafka looks at retention every five
minutes by default, and the audit every 2 s, so it puts the setting back, and refuses writes only if that fails.

## What failed

`tarn dataset quota` sent nothing when the quota already had the value, so a late command still won. A command that changes
nothing must be recorded too.

The client's refusal of writes first sat on the path for writes that wait, which most skip. Only the test on real processes
showed it.
