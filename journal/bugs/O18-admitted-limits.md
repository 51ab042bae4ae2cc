# O18: limits that the manual admits

**Found by** a reviewer, a model, from the manual.

## Fixed: an embedded reader answered for ever after its right had ended

**How it showed.** Its user lost the read right, and it went on answering gets.

**Cause.** It took the servers' refusal of its feed for an outage.

**Fix.** While servers refuse its feed, it sends reads to them, and so gives their error. A `scan` throws that error too, also midway. At first it didn't, as the
process could read the files anyway, but an honest application then went on exporting rows with no sign that it had lost the right.

**Wrong guess.** The first fix waited for the reader to lag and ask the servers. One of a dataset without streamed writes never
lags, since the control state vouches for it.

**Cost.** A reader whose certificate has ended stops answering too, as any client does.

**Test.** `EmbeddedIT.itStopsAnsweringOnceItsRightIsTakenAway`, which failed before.

## Fixed: a write that had timed out could undo a newer one

**Cause.** A request can wait in a paused process, a socket or a proxy for any time, and the log took it whenever it came. Kafka's sequence
numbers order one producer's writes, but not those of a second client or gateway.

**Fix.** Each streamed write of a client carries a deadline on the log's clock, in the Kafka timestamp that the log replaces anyway. The leader
refuses a batch whose first record is late, under the lock and at the instant of the append. An unknown outcome that comes sooner than the producer's
own timeout, as when a sequence aborts, is held until the deadline has passed.

| Option | Why not |
|---|---|
| The window that feeds put in their records | The log takes a write that misses it, so a sequence must wait for an answer whenever its window moves (H49). It also adds bytes to each record |
| The writer's wall clock | One that is ahead makes the deadline meaningless, and one that is behind has every write refused. It is only the first guess |
| Ask the log for its time before the first write | A round trip and a record more for each new client. Servers pass the time on with the control state instead |
| No clock: the leader takes a request only soon after its last answer on that connection | It would cover old writers too, but each write after a pause costs a refusal and a retry. Not built |
| Leaders extend deadlines over a step of the time | A node can't tell the whole log's step from its own waking, after which a late write would pass. One round of clear refusals is safer |

**Limits.** An existing Kafka and release 0.3.0 know no deadlines. A client that is closed or killed gives no verdict, and its writes can land for 15 s more.
While the log's time runs at half speed, leaders bring deadlines forward, as those would otherwise last 28 s. That is checked only in a unit test.

**Test.** `TimedAppendsTest`, `WriterClockTest`, `AppenderTest.anOutcomeIsNotCalledUnknownWhileTheLogWouldStillTakeTheWrite`, and a case of `KafkaLogIT` on real brokers.

**Rerun.** A proxy held an application's put until it had been reported unknown and a gateway had saved a newer one. On release 0.3.0 the key then went back
to the held value. With the fix it didn't, nor when that was the first write of a client whose wall clock was an hour ahead. That is one run of each.

## Limits of the design

None has a test that is expected to fail, since no behaviour would pass one.

| What happens | Why it stays |
|---|---|
| `--as-of now` hides what was streamed since the job read its inputs | That is what it asks for. Tarn can't see when a job read, and `tarn cut` says it exactly |
| `ingest` and Spark can count a batch twice, or miss deletes, after `--confirm` | They stop first. What would tell has been trimmed or compacted away |
| A Redis client's resend can land after a newer write | Redis's commands carry no id, so a resend is the same bytes as a new write |
| `DEL` and `HSET` count what they were given | The log acknowledges a write before any replica applies it. A read beforehand could count wrongly, and would tell a mere writer which keys exist |
| Values expire late while the log's time is in doubt | A leader can vouch only for the time that it saw pass. Counting more could expire values early |
| A session fails in a cut-off region after it has seen newer data elsewhere | No answer there would keep Forward. Seen in `slow-region` |
| One replica that returns with more lost records stops its partition until that loss is accepted | The others would answer without saved writes that are known to exist |
| A `ReadCache` answers for up to 5 s after a right has ended | Asking a server is what it is there to avoid |

## Slow, but no broken promise

| What happens | What was tried |
|---|---|
| A partition answers nowhere for a while after all its replicas were down | With all 12 servers killed under a stream, all partitions answered 9.9 s after the command to start them, on an overloaded machine. In the simulation no read failed from 2 s after the start on. The 18 s on record followed a burst, which the servers had to read from the log again. Syncing stream stores would shorten that, at a cost to every write |
| Two log disks that are slow in turn tripled the time of a save for 20 s | Not run again. No write failed then |

## Redis's counts and resent writes (release 0.4.0)

**Counts.** `DEL` and `HSET` returned the number of keys or fields given, and `HDEL` could count from a stale read. All now append a heartbeat to their keys' partitions, and read in
a session that has reached it. A run of pipelined writes shares one such read, and `RedisRows` follows the run's own writes.

- A plain read lacks the last few hundred milliseconds, so `SET` and `DEL` on two connections of a pool would count 0.
- Waiting until a read's lag proves it current, as `HDEL` did, takes a second or two for each new key. That loop is gone.
- A session shared by the gateway's connections would cost no append, but would miss other gateways' writes.
- An exact count under concurrent writers needs the row as of the write's own offset, which no server keeps.

On a crowded local cluster of three regions, the median `HSET` then took 141 ms and `SET` 66 ms, over 60 of each. Within one pipeline, a row that an `HSET` has started counts as having only the fields given, not its defaults. `RedisAnswersTest` has the cases.

**Resent writes.** A gateway asks the kernel, just before a write goes to the log, whether the caller has closed the connection, and drops the write if so. Netty alone would not know while the gateway is frozen
or has stopped reading a long pipeline. A caller that only shuts its sending side looks the same, and gets an error. `LateChangesTest.nothingIsChangedForACallerThatHasClosed` shows it.
The first try asked as the write was encoded, but a write can wait for many seconds after that, for room or for a controller. `WriteTest.aBatchWhoseCallerLeftWhileItWaitedIsNotSent` covers that.
