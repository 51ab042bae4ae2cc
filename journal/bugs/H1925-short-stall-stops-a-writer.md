# H1925: after a stall of 6 s, a steady writer saved almost nothing

**Found by** a tester, a model.

**How it showed.** A writer that needed 70% of its link went on failing for the minute that was watched after that link had dropped all packets for 6 s.

**Cause.** The backlog went out in requests of 16 MiB, which needed 4 s and had 2. Each was given up part of the way, and sent again. Fetches had the same fixed time.

**Fix.** `TransferSelector` adds the time for which a request's or its reply's bytes have moved to its timeout. The producers and fetchers of streams, pushes and the control log use it.
Less than 100 ms earns nothing, so a silent leader is given up as before. The options are in [timeouts-on-silence](../timeouts-on-silence.md).

**Cost.** A leader or copy whose link only trickles can hold a stream's request for 15 s and a last 2 s, and a push's for 3 minutes. It takes one more private method of Kafka's.

**Tests.** `StuckClientsTest.aRequestOutlastsItsTimeoutWhileItsBytesOrThoseOfItsReplyMove` failed with the fix taken out. `aRequestThatMeetsSilenceIsSentAgain` guards the other side. No test has a real fetcher on a slow link.

| Failed batches in `short_stall_stops_a_writer_for_good.py`, one run each | Sent in the 10 s after the stall | In the next 50 s |
|---|--:|--:|
| Before | 880 of 880 | 3,798 of 4,400 |
| After | 541 of 879 | 0 |
| After, with `MBIT=20 RATE=176 STALL=10` | 156 of 176 | 0 |

The control passed.

**What remains.** Writes of the first seconds after the stall still fail. From the code, they join Kafka batches that began in the stall, and a batch is refused whole once its oldest write is 11 s old.
Closing a batch after about a second should spare them. I did not try that. The slowest save of the next 10 s still took 5.5 s.
