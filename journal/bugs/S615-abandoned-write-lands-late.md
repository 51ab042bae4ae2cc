# S615: a write that its caller had given up landed on top of a newer, acknowledged one

**Found by** a tester, a model. The manual admitted it as a limit.

**How it showed.** A log node was killed. Callers with a timeout of 1 s went on through another gateway, and 10 to 21 of 40 keys lost their last acknowledged write.

**Cause.** A gateway's producer retried a write for 15 s, whether or not its caller was still there. The two gateways raced to the new leader.

**Fix.** `Attempts` sees each attempt of a batch, puts a heartbeat in the place of each write whose caller has gone, and stamps the attempt with the leader's time.
The batch keeps its sequence numbers, so the log still saves at most one attempt. That leaves the attempt that is already on its way, or lies in a paused
leader's socket. So the leader's `WriteOrder` puts off an attempt if another writer's batch with one of its keys arrived after the stamp and was appended. The retry then goes through the check again.
A write that is begun after the caller has gone arrives after the stamp, so it is either appended later, or has the older attempt put off.

At first, newer batches always waited for one that was put off. The fault test `slow-region` then failed, since healthy regions waited for the slow one's writer. Now a Java client insists at its
third attempt, and only a gateway's batch gets a turn, after it was overtaken three times. No rule can be exact, let a far writer through, and make nobody wait.

| Option | Why not |
|---|---|
| Only stop the retries | It leaves the attempt under way, and does nothing for a killed or paused writer |
| The fold drops the write that was sent earlier | It compares two writers' clocks, and an error would drop an acknowledged write. Here an error costs an attempt |
| Refuse the batch for good | The batch holds other callers' writes, and the producer would go on with the next, out of order |

**Cost.** A leader reads the key of each streamed write twice, and keeps 4 bytes for each write of the last 6 s. Writers that put, set or append to the same keys at the same time need two or three
attempts for a save, and Kafka's producer logs a warning for each. With 12 callers at three gateways on one key, a `SET`'s median rose from 65 to 331 ms under the first rule. Under the present one it is 67 ms, but p99 is 674 ms in place of 132, and half as many are saved each second. On distinct keys it stayed at 65 ms.
In the same runs, one for each release on a crowded machine, callers that gave up within 30 ms undid 21 of 400 later writes before the fix, and none after it. A writer is also put off once by each log node to learn its time, and again when that figure has aged.
If a writer dies in its turn, batches with its keys wait 3 s. The stamp is in a field of the batch that every leader overwrites, so no stored format changes, and log nodes of 0.4.0 ignore it.

**Java clients.** At first the Java client's own writes took turns too, and the figures above are from then. Healthy regions waited for a slow one, which failed `slow-region`. Leaving the stamp off from the third attempt on
then failed `link-cut`, with a save p99 of 1,179 ms against a usual 453. They now ask for a grace instead ([S930](S930-closed-client-insists.md)). `trials/stamps-for-java-clients.patch` has the last form of that design.

**What remains.** A Java client that is killed while it shares keys can land its last attempt late ([S930](S930-closed-client-insists.md)). A slow region's gateway can still delay other regions' writes of the same keys, by one of its round trips in three.
Writers of 0.4.0 send no stamp. An existing Kafka has only the writer's half. A close that never reaches the gateway is S617.

**Tests.** `AbandonedWritesIT` and `WriteOrderTest`.

**Closed in 0.6.0.** Writers of 0.4.0 are refused, and an existing Kafka is no longer a log. Every writer of 0.5.0 and later stamps each attempt on a stream, so a leader now refuses a batch of writes without a stamp
(`OldWriters`), whoever sends it. That replaced the check of the client's id, and costs a stamped batch one comparison. `StrangersIT.aWriteWithoutAStampIsRefused` replaces the expected failure in `WriteOrderTest`.
