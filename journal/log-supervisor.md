# The log's supervisor

## The problem

Kafka fences a broker that stops, and waits for one that is slow. On separate machines, 800 ms round trips to the region that
led its quorum stopped all writes, one disk of nine at 300 IOPS took save p99 from 0.5 s to 10 s, and one cut link stopped most
of a region's writes while the status said `healthy`. [A trial](kafka-or-bookkeeper.md) showed that other timeouts cure none of
these, and that a small supervisor cures all three.

## What differs from the trial

| The trial | Tarn | Why |
|---|---|---|
| An authorizer refuses a benched broker's heartbeats, and Kafka fences it after 3 s | The controller reads them as a wish to be fenced | That takes one heartbeat. It goes by the broker's id and not its client id, logs no errors, and lets a benched broker start, copy and stop as usual |
| Every node calls every other | Only voters call | Calls grow with the nodes, and not with their square |
| Either end can call a link bad | The better end counts, and calls overlap | One busy voter would have had its own region benched. Overlapping calls keep answers coming on a slow link, so a dead region's last report can be dropped after 0.7 s |
| A region with no good link is benched | Only if it still answers | Kafka fences a silent one, and a hold would only delay its return |
| A disk is compared with all nodes' median | With the nodes that write at least about half as much | A push loads only some disks. They would have looked slow beside the idle ones |
| A sign must last unbroken | Gaps drain it | A throttled disk is quick for moments |
| Replicas are reordered while there is a hub | Only for the election itself | Their order is the only record of the usual leader. So Kafka's own rebalancing is off, and the supervisor does that |

## Why it can't cost a saved write

It fences, elects among the copies in sync, and resigns. Kafka does the same in any failover, and checks each step against its own
metadata. A wrong verdict can leave too few copies in sync, and then nothing is acknowledged. The rule that a needed broker plays on is
only there to keep writes going.

The price is a thinner margin. While a node sits out, the loss of another region stops writes until it has been called back.

## What I got wrong

I first called a benched node back when Kafka showed a partition short of copies. That came 6.5 s after a region's death, behind an
election and a session's timeout. The supervisor's own calls know after 1.4 s. They also let a new leader of the quorum fence a
lost region at once, where Kafka starts every broker's session anew. With both, that pause fell from 12.2 s to 4.8 s.

A hold looked free. On separate machines a disk dropped to 100 IOPS 12 s after another had been mended. The mended one sat out its
hold, so the slow one was needed, and save p99 was three times the usual for 20 s. A first hold now gives way. Later ones don't, or two
disks that are slow only under load would take turns.

I took the brokers for the whole problem. Writes had recovered from a cut link, and a push still took 28 s: its clients allow a
request 15 s, and spent that twice on a broker that they couldn't reach. They now drop a connection on which no byte has moved for
3 s, and the push took 9 s.
