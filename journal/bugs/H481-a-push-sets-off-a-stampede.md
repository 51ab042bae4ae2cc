# H481: a large push sent every follower to the log

Fixed. `BusyLoaderIT`, `EndProofsTest`, `LateLogTest` and `LogEndsTest` have the tests.

## Problem

Kafka reads its metadata and acts on it on one thread. While that thread created a push's logs, the node's metadata aged, and its proofs of streams' ends with it. After 2.5 s
every leader was stale. `LogStall` should then have kept followers in place, but it wanted 16 stale partitions on a server. With 200 servers and 2,000 partitions a server leads ten,
and with 1,500 and 7,500 it leads five. So all followers opened cursors, and that load kept the log late.

## How it was known

In the drill, lag reached 17 s in the rollout's first window. The rest came from reading the code, and each test failed with its cure turned off.

## Options

| Option | Verdict |
|---|---|
| Create logs on another thread | No. Kafka expects each change to be whole before the next |
| Make a topic in steps | No. Each step costs round trips, and any other slow change would still stop the proofs |
| A second `MetadataLoader` that only reads | Built. It costs a second copy of the metadata |

The second reader's metadata dates the proof. A partition is proven only if it is the same there and in the metadata that the broker has reached, so no proof rests on a change
that the broker hasn't seen. After any fault of that reader the node does without it, since Kafka's loader would go on with records missing.

A stall now needs four partitions. During one, a follower waits 2 s longer for a silent leader, so it may take 5.4 s to leave a dead one. Other copies are asked for a proof
after twice the slowest recent answer, from 150 to 600 ms, since asking them triples the questions.

## Still open

While that thread creates logs, the node takes over from no failed leader. `BusyLoaderIT.soDoesATakeOverFromAFailedLeader` holds the thread, and is expected to fail.
Making logs in steps [was tried](../log-partitions.md#making-a-topics-logs-in-steps), and made a creation up to four times as long. `trials/new-copies-in-steps.patch` has still not been run.
