# H240: a push starved, and could fail, once the log had become slower

**Found by** `tarn bench bulk`, on a machine whose host withheld CPU time, and with 1,024 partitions on five cores.

**How it showed.** The push fell to 1 to 10 MB/s and stayed there. After three minutes one failed with "no log node answered in time", though the log was saving. Nothing was lost.

**Cause.** `Pacer` compared each delay with the lowest that it had ever seen, as LEDBAT does. After one append of 2 ms, any delay over 258 ms counted as the push's
own queue, and the window shrank to 1 MiB. Blocks that waited for the window then ran into the timeout that is meant for a log that is down.

| Option | Result |
|---|---|
| Forget the lowest delay after some time | Not built. The push's own queue would raise it without end |
| Take a delay that stays at a small window for the new measure | Four pushers outbid each other, and the queue in `PacerTest` grew to 1.15 s |
| A smallest window of 4 MiB (`../trials/pacer-floor.patch`) | Only softens the fall: 4 MB/s at a delay of 1 s |
| All pushers drain at the same moments of the log's clock, and measure again, as BBR does | Not built. It costs two round trips a period, takes a period to react, and one lucky sample on a busy machine starves the push again |
| **Learn nothing: keep in flight what the log saves in a fixed time** | In the model, over 95% of a link after its delay rose from 10 ms to 0.4 s, to 1.2 s, or to anything between 0 and 2 s |

**Why a fixed time is enough now.** The pacer was made when pushes and streams shared the log's fetchers, so that a push's backlog was a save's delay. Log nodes now copy
them apart, and take connections from a push while the streams are late (`LiveDelay`). That measures the harm itself. What is left for the pusher is to keep followers
in sync, which they lose 5 s behind, and its requests within the 3 s of silence that it allows. Both are fixed times. So the target is 1.5 s, and rises to 3 s
as the window shrinks, as in Swift's congestion control. That also evens out the pushers' shares. A log that takes over 3 s for 1 MiB still gets only that much at a time, but it can't save streams either.

An existing Kafka still shares its fetchers, so there the target is 0.55 to 1.1 s. The cost is that a push beside near brokers may queue about twice as much as before.

A block now expires only when nothing at all has been saved for three minutes. That rule has no test, as it would take those minutes.

**A wrong guess.** A first window of 16 MiB seemed harmless. With 32 pushers on 60 MB/s the model's queue was still 5.8 s after ten seconds. It is now 8 MiB.

**Tests.** `PacerTest`, whose `aLogThatHasBecomeSlowerStillGetsWholeBatches` failed before.
