# One clock for the log

## The problem

Cuts by time and expiry both trust a record's append time, which was its leader's wall clock. With one region's clock 4 s
slow, a push dropped 37 of 120 writes that were saved after its as-of time. A clock an hour ahead for 30 s left records that
Kafka's search by time found first, so a later push replayed old writes over its base. The same step left a log node fenced.

## Options

| Option | Why not, or why |
|---|---|
| A wider margin than 1 s | Replays more, and no margin covers hours |
| Refuse whenever any clock differs | One bad region would stop every nightly push, and values would still expire early |
| Wall time at the start plus the monotonic clock | A trial survived steps of −40 s and +1 h. A node that started 40 s behind still dropped 40 of 120 |
| Controllers compare their clocks through the control log | Records nothing while controllers are down, and doesn't mend expiry |
| **Log nodes agree on a time, and hand it to Kafka** | Chosen. A wrong region is outvoted, and the rest of the system sees nothing of it |

A reading of another node's clock is an interval, bounded by the round trip. A node moves only when it is outside the
majority's interval, so machines that agree keep exactly their own time.

The time never steps back, because Kafka's timers would stand still for as long. So a start without a majority takes the
earliest clock that isn't behind the log: that error can be mended by a step forward. Waiting for the third region instead
would break the promise that a crash of everything, with one region lost, heals unaided.

Doubt is a span of time, kept by every log node, and not a flag. A push asks about the past, when the log may have been
wrong though it is right now. A span is forgotten if the time was never corrected, since the clock ran unbroken through it.

## Cuts

`now` used to ask each leader for its end, and a deposed leader can answer too low, which replays writes. It now appends a
heartbeat to each partition. At first a partition that saved nothing for 8 s fell back on the question, on the theory that it
then had no newer leader. It may have one that this controller can't reach. The question now names the leader's epoch, from
metadata that lists the push's own new topic and so can't be older than the push. Resolving a stalled partition's cut later
would have put unknown cuts into the fold, and no replica could serve the version before then anyway. `tarn cut` is the same append, made by the client. Its text holds the offsets themselves: an id in the
control state would be shorter, but would need a controller, and a rule for forgetting it.

One flipped bit in a time index dropped 235 of 400 writes. A binary search over the records needs no index, but takes some 30
round trips. So the index gives a guess, two records confirm it, and only a wrong guess costs the search.

## Expiry

A value used to expire at the first record whose append time was high enough. One number can't be both an upper bound on
when a write happened and a lower bound on the present, so any forward jump expired values early: a wrong guess put right,
or another broker of an existing Kafka.

| Option | Why not, or why |
|---|---|
| Guess late in doubt, and never step forward | Expires what was written before the guess, and does nothing for an existing Kafka |
| Refuse writes to such datasets while in doubt | The same gap, and an outage |
| Leave gaps between records out of a value's age | Every failover would make values late, and the sum depends on where a replica began to read |
| **Only leaders' heartbeats expire values, up to a limit that they carry** | Chosen. A leader has a monotonic clock, and the result still follows from the log alone |

The monotonic clock alone would not count an outage of everything, so leaders take the log nodes' word while those have no
doubt. Each record says whether it is limited, so old records fold as they always did.

## What I got wrong

I took the brokers for the only victims. In `tarn chaos clock-steps`, a region whose clock had stepped back 10 minutes looked
healthy until another region was lost. Its servers' heartbeats then expired unsent. Kafka's clients time the
refresh of their metadata by the wall clock, so they would not look for a new leader for 10 minutes. They take no clock from
outside, and replacing a consumer, a producer and an admin client at each step would have been three mechanisms. Tarn's
processes replace Kafka's `SystemTime` class instead. An application that embeds the Java client keeps Kafka's own, so such a
step can make its writes time out, though never wrong.
