# Losing the region that leads Kafka's quorum

## Problem

On 3 × 40 machines, writes once stalled for 11.5 s at the loss of a region, against a target of 8 s. That region led
Kafka's metadata quorum, and some partitions were left with one copy in sync. Tests with one log node a region had never
shown it. `RegionLossIT`, with three a region on loopback, did: 1 of 12 rounds took 9.5 s.

A stall is the election (1.5 s), then the new leader's session timeout for the lost brokers (3 s), then the time until
producers hear of it. Each of three things added to that.

| Cause | How it was known | Fix |
|---|---|---|
| A new leader announces itself only to voters. A broker without a vote asks the silent old leader and a random voter in turn, for 1 s each. If it is unlucky for 3 s it is fenced, though healthy, and its partitions have one copy left | Kafka's `KafkaRaftClient` and `RequestManager`. With only this fix turned off, a healthy broker was fenced in 10 of 24 rounds, which were the 10 slowest | Every node already calls the voters five times a second. The leader's reply now names its epoch, and the node hands its own Raft client the announcement |
| Both surviving voters time out within 2 ms of each other, stand together, and split the vote: 0.8 s more | Their logs | Their timeouts are 200 ms apart |
| A producer looks for new leaders only when a request times out, every 2 s. It prefers an idle connection for that, which may lead to another lost broker: 2 s more for each | Stalls clustered at 4.2, 6.2 and 8.2 s, and the producer's log showed the metadata request time out | `StallWatch` makes it look every 400 ms once an append has waited 1 s |

## Measurements

Nine log nodes on 8 cores of a shared machine, over loopback; the leader's region is frozen with `SIGSTOP`.

| Build | Rounds | Median | Longest | Over 8 s |
|---|---|---|---|---|
| Before | 12 | 6.2 s | 9.5 s | 1 |
| The first fix alone | 32 | 6.2 s | 10.4 s | 2 |
| The other two alone | 24 | 5.9 s | 11.3 s | 5 |
| All three | 30 | 5.4 s | 6.6 s | 0 |

The first guess was that the first cause explained everything, and the second row showed otherwise. The third row has the symptom of the
11.5 s, and about its length. The run on separate machines has not been repeated.

## Not chosen

- **A vote for every log node.** Regions of unequal size would no longer be equal in the quorum.
- **Listing the own region's voter many times as a bootstrap server.** It shifts the odds, and makes them worse when that
  voter is the one that died.
- **A short `metadata.max.age.ms`.** Every server would fetch all its topics' metadata all the time.

Two fixes lean on Kafka's insides, so run `RegionLossIT` on an upgrade: the announcement goes through `KafkaRaftClient.handle`,
and the refresh is asked for by sending to a partition that doesn't exist.
