# Is each caveat a proven limit, or an open bug with a test?

A model that wrote none of the fixes read the README and the manual at commit `3419697f`, for caveats that admit lost data or a wrong answer. It ran nothing.
It read the concepts, guides, clients' pages and most of the runbook and reference whole, and searched the other pages, except those on performance. It left out the known issues.
A risk that a user must accept by a named confirmation counts as a refusal. [The arguments for single bugs](changed-fault-tests.md) have their own table.

Most of these have since been fixed, or have got an expected failure and a row in the README. [A later reading](changed-fault-tests.md) covers the caveats that came after.

## Neither

| Page | Caveat | What is missing |
|---|---|---|
| `promises.md` | A cut by time lies early, so an older put can hide a pushed row (W664) | The push could stop there. No test |
| `push.md` | As of `now`, a fresh copy of old files passes, and so do a cached Spark job and `PushJob` (S610) | They could stop at any hidden write. No test |
| `promises.md` | After all machines restart, a push as of a time needs most clocks to be right (O6) | A confirmation of the clocks was declined for its cost. No test |
| `redis.md` | A split `del` or `exists`, and other libraries' parts, are not recognized (W675) | A fix is known. No test |
| `ingest.md` | Messages without a Kafka key are not watched for a growth, and later ones only by a sample (W647) | The rows' own keys could be watched. No test |
| `backups.md` | A grown dataset's backup can't take running feeds back | [The cure](restores.md) is known. The restore is refused without `--leave-feeds`. No id or expected failure |
| `erasure.md` | An erasure that only silent servers know is lost at `accept-loss` | The command could stop until those servers are confirmed. No expected failure |
| `backups.md` | A backup that is pushed into a dataset without writes brings no ids, so a retry counts again | A restore does bring them. No argument or test |
| `erasure.md` | Spark doesn't recognize an export behind an RDD or `checkpoint()`, so erased keys can return | No argument or test |
| `write.md` | A dataset remembers only about 2,000 inputs, and an earlier one counts again unasked (W665) | It is a chosen bound. No expected failure |
| `log.md`, `streamed-writes.md` | An existing Kafka keeps no deadlines or stamps, and its clock's jump ages ids | Its brokers can't check these, but nobody has argued that replicas can't. No test, and `existing-kafka.md` lists neither |
| `python.md` | After a cancelled call through a proxy, the write can land until its timeout | It is S617's Redis case with a bound, but no test shows it |

## Open bugs with a test

| Caveat | Id |
|---|---|
| A late request without a deadline undoes a newer one | S617 |
| So does a killed Java client's last write | S930 |
| Redis counts at two gateways | W657 |
| Lettuce's `mset` of two datasets | W1125 |
| Input that has lost its end | W662, O7 |
| An existing Kafka loses saved writes unseen | O5 |
| An interrupted wait for several writes says that the outcome is unknown while they go on | S1140 |
| If no halted replica answers, a retry counts again over a push that has it | W1011 |
| After a loss, the servers may have the only copies of a push | S1012 |

## Proven limits

| Caveat | Why nothing can help |
|---|---|
| The log's disks are lost in two regions, lie about `fsync`, or are all rolled back while every witness is down | No copy or trace is in reach |
| Lag lacks a pause that a hypervisor hides (W12) | No clock shows it, and reads must outlast the log |
| A named `--as-of` is believed. A rewritten export counts as a job's rows. Plain Avro can fit another schema. Rows of equal order have no order. A pipe without ids counts each time | Wrong input has the bytes of right input |
| Backups of earlier releases lack ids, and no backup has later erasures | The file never had them |
| A paused embedded reader keeps erased bytes (S634) | Nothing runs on its folder |
| Ids last 10 minutes, a batch is not atomic, and a read may be stale | These are the contract, and each bound is stated |

## Sentences that are untrue

| Place | It says | But |
|---|---|---|
| `promises.md`, line 35 | A write whose outcome was called unknown can't land after a newer one | It can after an interrupted wait (S1140) |
| `promises.md`, line 53 | A cut lies half a round trip early while all clocks agree | A silent log node adds 100 ms a second until it is fenced, and a time during the upgrade gets a whole second |
| `promises.md`, line 67 | Once a loss is accepted, those writes are gone | A checkpoint or a push from the lost period keeps some |
| `groups.md`, lines 36 and 42 | One `MGET` gives a group's members in the same version | Lettuce's cluster client splits it by dataset. `redis.md` admits that only for `mset` |
| `redis.md`, lines 98 and 99 | A gateway refuses each part from an address that has asked for the layout | It forgets those addresses when it restarts |
