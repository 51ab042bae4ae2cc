# Links between servers that rest

## The problem

A follower learned that it was fresh only from its leader, so every pair of servers that shared a partition exchanged a poll each second. Placements are scattered, so
pairs grow with partitions until each server knows all others. At 3 × 200 with 2,400 partitions a server follows 24 replicas, so that is up to 14,000 polls a second.
A wake-up cost 200 to 250 µs whatever it did. With 3 × 30 servers and 360 partitions, polls were about a quarter of the samples of an idle server's main thread.

## Options

| Option | Verdict |
|---|---|
| Poll less often | The lag grows, and a silent leader is noticed later |
| The leader pushes its freshness | It needs two clocks to be compared, and is still a message for each pair |
| Polls that name only changed partitions | The message costs far more than its entries |
| **The follower asks the log for the proof itself, and its poll waits 20 s for records alone** | Chosen. The question joins one that its server sends anyway |

Only the last was built. It changes nothing on the wire: a leader of 0.6.0 cuts the wait to 1.05 s, and is polled as before.

## Why nothing is weaker

- **The proof is the leader's own,** and reaches the follower sooner. It counts only if it is current and names exactly the follower's position. A shorter log is left to the leader, which alone can tell a loss.
- **The first beat without such a proof rouses the link,** and the leader then has 650 ms, as it had beyond a quiet poll's wait. So a silent leader that has a record to give is left within 1.7 s of the save, as before.
  If the log is silent too it is 1.8 s, since a proof gets 150 ms.
- **A leader that halts, closes or goes stale ends its resting polls.**
- **A resting poll's reply gives at most 1.05 s of freshness,** since over 20 s the clocks' rates would matter.
- Datasets with a time to live never rest, since only a record expires values. Nor do replicas that hold for a digest or fetch a base.

## What it costs

- A leader that hangs while it has nothing to give is left only at the next write, when the controller moves its lead, or after 20 s. The lag stays true and small meanwhile. That first write takes up to 1.7 s to show,
  which before happened only to writes in the first 1.7 s of the hang.
- Log nodes prove three times as many ends, which was 2% of an idle node.
- A server with no more leaders than its region has log nodes would trade polls for as many calls, so it doesn't rest. That is so at 3 × 1,500, with 10 leaders and 30 log nodes.

## What it gains by itself

The servers' main threads woke 1,137 times a second in place of 1,605 (3 × 30, 360 partitions, one run each). Their CPU went from 300 to 276 ms a second, which is within the noise.
In `RestingLinksTest` an idle minute takes at most 4 polls in place of 60.

**The wrong guess** was that polls were most of an idle server. What remains is two reports and two polls for the control state each second, a proof, a fetch, and five threads that wake once a second for 50 µs.
The first two set how soon a dead server is noticed, and how large the reported lag is. [The cost of a write](cost-of-a-write.md) has the whole cluster's figures.
