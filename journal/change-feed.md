# A change feed that can resume

## The problem

A search index or a cache had to embed a reader to follow a dataset. That needs Java and a whole copy on disk, starts again at each restart, and scanned every row for a patch of one.
The last round's features bred about a hundred bugs where two met, so the rule was that of [lists](lists.md): **the feed only proposes keys, and the look-up gives what each reads as now.**
It sends no events. An answer is right if it proposes too many keys, and the only thing to prove is that every key is proposed after its last change.

The code says "changes" and "consumer", since a feed is a loader there.

| Class | Job |
|---|---|
| `RowChanges` | From two versions to the layers whose keys may differ, or to a reset |
| `ChangedKeys`, `Expiries`, `Proposals` | From one partition's cursor to keys and the next cursor. The embedded listener uses them too |
| `ChangePages`, `ChangedRows` | The server's call, under the budget for pushes |
| `ChangeTokens`, `ChangeCall`, `PageSource` | The client, which owns the token. The gateway, Python and the command only pass it on |

## The ten meetings

| It meets | What happens |
|---|---|
| A swap | A reset and a snapshot. A repeat gives nothing unless the dataset is streamed, since its later cut then hides writes |
| A rollback | Of patches: their keys, while their layers are kept. With a time to live a reset, since writes below the snapshot's cut could show again and expire unseen |
| A patch | Only its keys. A merge of patches that the consumer has gives nothing, and one that it has in part gives all the merge's keys |
| A group | The token names rows and not a number, so the other member's push gives nothing. There is no order between members |
| An erasure | A row's id is its `KeyPrint`, so the stream's entry is the id. A prefix's screen is its hash, which finds its keys in the lists' directories. If a layer that leaves them out is served first, a reset |
| An expiry | A second cursor follows the stream one time to live behind |
| A session | The token has a version floor and a position for each partition, and keeps both through a reset |
| A growth | Children inherit their parent's cursor, and begin its base again. A part is a range of hashes |
| A restore | A reset. Its values expire out of order, as stragglers |
| An accepted loss | A reset that drops the positions, as offsets are used again. So does a rollback between layers that kept different lost writes |

## Decisions

- **A snapshot needs no snapshot.** `RowScans` pins files, lives on one server, and allows eight. But bases never change, and their batch offsets are the same on every replica. So a snapshot walks the bases' keys
  and looks each up live. It costs a look-up for a row that a scan has at hand, and sends a key twice if two layers have it.
- **The stream goes first.** The design had it after the bases. A checkpoint's trim would then have reset every snapshot that takes longer than half a checkpoint's age, for ever.
- **Expiries keep no queue.** The design rebuilt the listener's queues from the lowest unexpired offset. Without state that would repeat every later key in each call, for as long as one postdated write lived.
  A pass now notes only where stragglers lie and when the first is due, and goes through them again at most a hundred times in a time to live. The listener's queues are gone too.
- **The client polls.** The design had a waiting call at each server. But heartbeats wake it every second anyway, and the first answer of many would have wasted the others' pages. An idle call is answered on the
  server's loop without touching a file. The price is 2.5 calls a second for each idle partition and consumer, and up to 400 ms of delay after a quiet time.
- **One page of each partition in an answer.** At first the client went on until it had 2 MB. The simulation's six keys then left only 23 of 8,139 answers half done, so resuming was hardly tested. Now 2,961 are, and the client is simpler.
- **No canaries.** A token must work in any region, and an aborted canary would cost two snapshots.
- **A quota of their own.** Had consumers shared the gets' debt, a snapshot would have kept it at the point where gets are refused.

## Room for pages, and the size of an answer

Release 0.6.0 asked for eight pages at once and counted them only when the answer was complete, and it sized an answer by stored bytes alone. That
ended a gateway (H1916), and stopped consumers of sparse rows (H1920). Now a call takes a page's room from `PageRoom` before it asks, and tells the
server how much it took. The server sends no page that is larger, and says what it would need.

| Option | Why it lost |
|---|---|
| Take the room from the gateway's budget for replies | A page may queue for 2 s at a server, so a crowd of consumers would keep large gets waiting. Java programs would have no bound |
| Gets' `FlowWindow` | It admits by a guess and has no way to wait for a larger one. A page may be 64 MiB |
| Reserve the largest page | A gateway of 1 GiB could ask for two pages at a time |
| Let idle polls take no room and get no rows, always | A busy consumer would pay a round trip for each page. It does so only while room is short |
| Estimate the JSON from the schema's field names | Arrays of records, enums and numbers have no bound by the schema, so the repeat was needed anyway |
| Repeat with a smaller size, and forget it | Every call would first fetch and encode an answer that it then drops |

None of these was built. The token carries the size instead: it halves what fitted, and grows by a quarter with each answer. By that arithmetic
about one fetch in five is wasted for rows that need it. A row of over about 1.5 MB is read twice when it follows small ones.

The rows pass from the client's room to the gateway's budget for replies in one step, so a gateway has two bounds for them, of an eighth of its heap each.

## What went wrong on the way

Both were found by reading, and the simulation could show neither.

- A write was skipped if the index had a later one of its key. That one may have come after the page began, so a busy key could be skipped for ever while the lag claimed to cover it. The simulation's jobs are atomic.
- A page counted packed bytes, so 512 KB could have unpacked to gigabytes in a gateway. `ChangesIT` has that case.

A simulated consumer that paused for 6 s between pages of four rows never ended its snapshot, with a checkpoint every few seconds. That is the stated limit, so such consumers now hurry at a schedule's end.
The schedules had also drawn almost no growth that ended, since that takes ten minutes unless versions retire by age. An assertion on the counts showed it.

**W1770, found by an independent tester (a model) by reading.** A consumer that saves its token after its rows may apply a bad push or patch, die, and come back after the rollback with the token from before. The two ends then
had the same rows, so it kept the bad ones for good. The oracle missed that because its consumers saved both together. Now every number since the token must be accounted for (`RowChanges.since`), or the consumer is reset.
Recording the last step back in the control state would spare the resets for skipped numbers, as when a dataset joins a group, but needs a new stored field. A reset that no version causes can't be replayed, so the guide has
consumers drop their token first. The listener had the same hole when `onSwap` threw.

## How it was checked

- `RankingSchedulesTest` has up to five consumers for each dataset, whole and in parts, quick and slow, which move between regions and go back to earlier tokens. Each answer is judged as a session's read, each caught-up copy as a
  read of all keys within its lag, and a reset fails the test if only patches can have caused it. Its users now also erase, grow and lose writes beside expiry and groups.
- `ChangesTest` has what a consumer is spared, long snapshots, and restored values that expire. `ChangesIT`, `SearchIndexIT` and Python's tests have the interfaces.
- **The recorded check** ran once at full size: `features.py nodes --ranking --loss --rate .12 --minutes 4`, on six cores, before W1770's fix. It had eight faults, the accepted loss included. None of 331,931 changed rows, 1,196 whole copies
  and 189 resets was wrong. [lists.md](lists.md) has its verdict. A calm run's record had all 13 plants noticed, a consumer that misses the last changes among them.
- **Planted faults.** Leaving out the patches' keys, or the expiries, failed the schedules at their first seed. Leaving out the checkpoint's keys failed three cases of `ChangesTest`. Undoing W1770's fix at first passed the schedules,
  since an older token seldom met a rollback. So one consumer now dies whenever it has applied a new version's rows, and returns once that version is replaced. The same plant then failed the third seed.
- The independent tester also compared over 650 whole copies of 21 datasets on real processes, and found W1771 (`bugs/`). A second found W1840 to W1842, in which a consumer kept an erased prefix's rows. The schedules
  had missed all three, since their few keys fit one page and one step of a rewrite. `ErasedChangesTest` has them.

## Figures

`trials/change-timings.py` times a whole snapshot of four partitions, in seconds. One region with one server, its log, the gateway and the consumer shared two cores of a busy machine. Each figure is the median of three snapshots in one
run, and the command ran once. Java unpacks the values but decodes no record, and HTTP leaves the rows unparsed.

| Rows | Java | HTTP | Python | Command |
|---|--:|--:|--:|--:|
| 100 of 100 B | 0.023 | 0.035 | 0.024 | 1.9 |
| A million of 100 B | 2.2 | 6.0 | 16 | 19 |
| 15,000 of 15 KB | 1.6 | 1.8 | 2.2 | 7.7 |

Through Python, a call that finds nothing takes 0.9 ms, with a token of 108 characters. From a write's save to a waiting call's answer, ten writes took 2 to 85 ms when they came early in the wait, and ten took 106 to 378 ms after an idle time.

`trials/beside-a-consumer.sh` runs the main job beside a stream, without and with a consumer of its changes. The table has the main job's worst p99 in three runs each, on a quiet machine of 32 cores, shortly before `e92f039a`.

| Stream | Without a consumer | With one |
|---|--:|--:|
| 1,500 updates of 15 KB a second | 2.5 to 3.3 ms | 2.8 to 3.3 ms |
| 150,000 updates of 200 bytes a second | 8.6 to 40 ms | 14 to 34 ms |

**The goal of 5 ms at 150,000 updates a second is missed either way.** The runs differ too much to show what the consumer adds there.

## Not done

- The main job's p99 misses 5 ms at 150,000 updates a second, with or without a consumer. See the figures above.
- No test has a consumer meet a row that is too large, a server of 0.5.0, or a merge of patches by name.
- The recorded check has not run since W1770's fix, and its consumers save their token with their rows.
- An embedded listener still hears of erasures as a swap, since its rows have no id.
- An answer has no projection and no Arrow form.
