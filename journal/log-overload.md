# A log leader takes only what it can save

## The problem

A log that was offered more than it could save saved far less than its peak, and stayed down when the load had gone. A push from many tasks failed a stream's writes.
`trials/log-overload/run` shows both. It runs three log nodes with TLS and the shipped flags, 30 to 80 ms apart, under forty writers of 15 KB values. The nodes have one core each, or after `squeeze` one core in all.

Three things fed each other. A writer's requests grew with its backlog, so saves passed 2 s. The writer then hung up, shook hands again, and sent the same bytes. And each pusher had a floor, so many of them buried a leader.

## The design

| Part | Rule |
|---|---|
| `SaveWindow` | A leader's room is what it saves in 1.5 s for streams, and in up to 1.2 s for pushes. Pushes lose theirs as the streams' saves go from 250 to 750 ms. Each answer tells the writer its share |
| `Shares`, `TopicLine` | What is beyond the share waits in the writer, unsent and without a deadline. After 4 s at a leader that is saving, a plain write is refused |
| `ShareNotes.Ask` | A pusher without a share asks with a request of about 100 bytes, which the leader holds until its turn, or for 2 s |
| `Admission` | A slow save is answered at three quarters of the writer's timeout, with Kafka's own timeout error |
| `Patience` | A leader that has been slow gets twice that time, up to three times the usual, unless metadata names another leader |
| `GuardedSelector` | One handshake begins for each turn of a network thread, and one more for each eight messages. The newest goes first |
| `Stalls` | A push's partition deposes nobody |

**The leader refuses nothing.** So no rule of order, repeats or deadlines has a new case. The price is that writers of 0.6.0, and Kafka's own producers, keep to no share.

| Not built | Why |
|---|---|
| Refusing requests beyond the window, as the review proposed | A refused request has already crossed the link and been decrypted, and comes again whole |
| Kafka's throttle time as a ticket | The leader must predict its rate for as long as the queue is, which with a thousand tasks is tens of seconds, and knows least at a push's start |
| Leaving a push's request unread in its socket | Its pusher can't tell that from a dead leader |
| A listener for peers | It needs a port and a staged upgrade |

## Measurements

Each figure is **one run**, on five cores of a busy machine. The old code is `048debf39`. The rows from the third on also have the same day's cheaper TLS, so they don't show this design's gain alone.

| Squeezed, at 80 to 120 MB/s. The peak is about 28 | Saved, MB/s | New connections in 5 s | Afterward, at 20 to 25 MB/s |
|---|--:|--:|---|
| Old | 8.3, and at times 0 | Not counted | Still 5 to 8 MB/s after 30 s |
| Shares for 0.75 s, and early answers | 17 to 24 | 10 to 90 | Still failing after 20 s |
| With `Patience`, and a floor of 4 MiB | 17 | 0 after 10 s | No unknown outcome, but a standing queue |
| Shares for 1.5 s, a floor of 8 MiB, and handshakes in turn | 27 | 0 after 25 s | Refusals end after 10 s |

The old run's writers heard the log's time only from their saves, so their deadlines may have shrunk too. The script now tells them the time, as servers do.

| One core each | Old | New |
|---|---|---|
| A push of 1.5 GB from 30 tasks, with its start | 103 MB/s | 134 MB/s, with the leader's core full |
| 500 tasks beside a stream of 70 MB/s | 11,972 writes failed, p99 8.9 s, up to 54 copies out of sync; push 13 MB/s | None failed, p99 3.4 s, no copy out of sync; push 25 MB/s |

| The final code | Result |
|---|---|
| Squeezed, twice the peak for 40 s | 28 MB/s in all, and at least 20 in each 5 s. At half the peak afterward, p50 was still 1.9 s in seconds 10 to 15 |
| One core each, 45 MB/s: a tenth of a core for 30 s | No write failed. In the 15 s afterward p50 was usual, and p99 2.1 to 2.4 s against 0.6 |
| The same: a link drops all for 6 s | 6 writes were refused, and saves were usual 5 s afterward |
| The same: a node frozen for 30 s | No write failed, and saves were usual at once |
| Squeezed, 14 MB/s: those three faults in a row | Writes were refused for 30 s after the starved node's return, and about 600 ended as unknown. All 257,402 saved writes were at their offsets once, and no refused one was there |

## Wrong guesses

- **That an early answer would end the handshakes.** A busy node's queue lies before the append, in its sockets, where no timer of the leader's runs. Only the writer's patience ended them.
- **That a short window costs only latency.** Much of a node's work is for each batch, so with 0.75 s the batches held one write each, and it saved a third less.

## What stands in the way

- **A copy that returns slows saves while it catches up.** Its rate of 32 MiB/s is more than a squeezed cluster has, and Kafka takes it back into sync while it is still slow. The window doesn't govern refills.
- **A crowd's start.** The p99 of 3.4 s came from one stretch of 5 s as the last of 500 tasks connected. The others had 1.2 to 2.7 s. With 300 tasks on a squeezed log, writes still failed, and copies fell out of sync.
- **A heartbeat still has only 500 ms,** and `LiveDelay`, `StallWatch` and `LogStall` remain.
- Not run: a thousand tasks, a narrow link, and 3 × 300 servers.
- **A push crawls where a save takes over a second for another reason than its own load.** Its room is what it saves in 1.2 s, so it never grows then. In `SaveWindowTest`'s model, four pushers with a round trip of 1.2 s use 19% of their leader. The deleted `PacerTest` demanded 95% there, in a model without a limit on requests. No test has that case now, nor a lone pusher, nor noisy delays, nor leaders of unequal speed.
