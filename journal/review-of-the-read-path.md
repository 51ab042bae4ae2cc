# A review of the read path, the log's changes and the changed tests

A model that wrote none of the code read the changes from 74d58fa6 to 8fc813a6, in under an hour. No person took part, and this is no security audit by an expert.
Every verdict comes from reading, but S1701's, which was run on real processes. The owners' fixes were read, and not run. The sources beside it were Netty 4.2.22's `ReferenceCountedOpenSslEngine` and `ChannelOutboundBuffer`, and Kafka 4.4.0's `Partition`.

## What it found

| Id | What happened | How it ended |
|---|---|---|
| S1701 | S1605's steps still undid a saved write, and counted an addition twice, in a dataset that was made anew from a backup | [Open](bugs/S1701-resent-messages-in-a-dataset-made-anew.md), with a test that is expected to fail. The command now warns of it, which is no fix |
| S1700 | If an allocation failed while a span's dictionary was built, the put was stored without its tag, but the span went on with its checksum. The span's later puts would have been saved and unreadable | Fixed: any failure ends the span. The fix was read, and holds |
| | A TLS connection that always awaited a reply was never replaced when its keys wore out | Fixed, with a test |
| | Three checks of the old shedder had no successor | Two are back. See below |

## The network path

**No hole was found.** The wire is standard TLS 1.3. The handshake, keys, record numbers and alerts all stay in BoringSSL or the JDK, and `TlsRecords` only moves bytes.

| Question | Answer |
|---|---|
| Are peers and host names verified as before? | Yes. The trust, the required client certificate, the protocol and the host check are unchanged. An engine gets the same host as the handler did. An organisation's authority is the trust anchor itself, so its root gives no rights |
| Can bytes be taken before or after TLS? | No. Opened bytes are handed on only after the engine's `FINISHED`, and none after `close_notify` or a failure. Requests wait for the handshake |
| Can plain bytes leave? | No. Each write passes through `Link`, the only handler, which Netty removes only from a closed channel. Loans exist only without TLS |
| Can one connection's bytes reach another? | No way was found. A part of a record or frame is copied out of the shared buffer, as is all that a socket doesn't take. A buffer with an open reservation is not used again. Each gap that a reply leaves for a header is filled. A borrowed loop can't be entered twice |
| Is freed memory used? | No way was found. The engine and a partial frame are released only once the handler is removed, which Netty defers past the read. A closed socket's number is never written to |
| Does truncation pass for an answer? | No. Frames have lengths, and a close fails all that is awaited. A caller that half-closes loses the replies that are still queued, but Tarn's callers never do that |
| Do key updates work? | The engine answers them, and `LinkTest` has the JDK at both ends. Only the caller replaces worn keys, so a server sets no limit for a caller of 0.5.0 |
| Is memory bounded? | As before. A stranger can hold one record of up to 64 KiB for 10 s. Back-pressure rests on Netty's count of unsent bytes, which `isBacklogged` reads rightly |
| Do expired and withdrawn certificates end connections? | Yes, within a second. All are judged again when the keys change or the first expiry passes. One exception is new: until a starting node has heard its cluster's format, its own outgoing connections are not judged. Their handshakes still are |

A process's first client also listens on loopback for some seconds, without TLS, for its practice reads. That stand-in has no data, and the manual names it.

## The log

**S1680's fix is whole for the steps that it names.** Kafka replaces a pending request in `makeLeader`, `makeFollower` and the controller's answer, and the fix acts under the same write lock that saves must wait for.
It adds no stall. Each error that leaves a request pending means that later metadata is coming, or would leave it pending in Kafka too. The gap that its entry admits, after a refused second attempt, is real but needs a request to be delayed across an unfencing.

**Spans hold, now that S1700 is fixed.** These meetings were followed through the code.

- A retried or refused batch leaves the log's end behind the span's next offset, which ends the span.
- A new leader's spans begin at or after the saved end, so an old leader's trim can't cut one.
- A trim ends the open span under the appends' monitor, before it looks for the span's start.
- A dictionary never keeps a recycled array, and a put that can't be restored is never skipped.
- Each reader of a put's value in the product calls `asWritten`.

## The changed tests

| Change | Verdict |
|---|---|
| `UserRollouts.judgeRollback` | As strict. It excuses one refusal, which 74d58fa6 had too, and only if the oracle agrees that nothing would change |
| `SlowRestoreIT` | As strict. The two cases with `separateKeys` do have separate keys, and keep their assertions. The expected failure's successor checks more |
| `StoredReleasesIT` | As strict, with the same sum. But the swap shows that a program which writes straight after a restore is now refused, so the changelog must say that |
| `ListingTest` | No fault test. Only a unit in the output changed |
| `GetQueueTest`, for the tests of `Shedder`, `Shares` and `HotPrefix` | The limits are kept or tighter, and the checks of a lone prefix, a general overload and a starved thread came back. Two things are weaker. The queue is fed true waits, so no unit test has it beside `Turns`' estimate. And the starved thread has a load of 0.6, since 8 waiting gets are now a queue, where 16 were |
| `AsideReadsTest`, for `DiskAdmissionTest` | The same load and limits |
| `PeerTest` | As strict for the new states. A late answer now ends an outage at once. An overdue call is cleared only by an answer, so the first test's name is out of date |
| `ManyClientsTest` | The bodies are unchanged, and H460 and H461 must now pass. Its fake server runs the new queue |
| `HeavyBugsIT` | H1420 is no longer expected to fail. Its command has since [run once](bugs/H1420-stale-reads-during-a-rebuild.md), at 62% of its rate on five cores, and Fresh held. The test itself has not been run, and single replicas still lagged by 13 s |
| `RebuildTest.aRebuildSparesBusyPeers…` | It was weakened, since its healthy peers became suffering ones. Its owner restored that. Its base is now 1 MB and its remote peer is busy too, since a rebuild now takes from all peers |
| `UserFeed` | Accepted. The old check was wrong under faults. A message out of turn must still never count |
| `StreamAudit` | Accepted. Only a record that erases several keys is allowed more |
| `UserVersions` | Accepted. It first excused any refusal once a checkpoint had begun during the command, and now only the one for an old cut |
| `UserWrites`' long puts, `SimServer`'s queue | They add to the workload, and shift every seed. No simulated test pins a bug to a seed |
| `RestoreSchedulesTest`, `RestoreUser` | The old cases are unchanged. The simulated log's fence knows the true state, so only `LostOffsetsTest` and `SlowRestoreIT` test the real one |
| `Judge`, `Oracle`, `judge.py` | Unchanged for plain reads. The new excuses are for lists and kept versions only |
| `features.py` | It leaves out two faults that strike a Java recorder, which it never had |
| `KubernetesIT` | The check of `runAsNonRoot` moved to a real API server. That of slow start went with the default, which the manual says |
| `PatchesAndGroupsIT`, `RightsTableIT`, `LauncherIT`, `MonitoringIT` and changes of signatures | They follow intended changes, and drop no check |
| S1605's script | As strict in its verdict, but it takes any failure for the refusal. The control of S1701's script checks the reason too, and passed once |
| W1505's stand-in | Sound, but narrower. It never has the new command restore while the old feed may still write, in format 5. It was never seen to fail |

## Two arguments

**W675's rest is a limit.** A call with only some keys tagged always fails, gives no values, and writes only what its caller sent. The promises already say that a batch is not atomic, and the manual says to take the outcome as unknown.

**"A feed's message takes its place when it arrives" is a limit for a feed that merely lags, and for two feeds.** For a dataset that was made anew it was a loss by another name, S1701. There Tarn itself takes the feeds back,
and says that writes are kept. It doesn't know whether they have messages to send again, but it doesn't know that after an accepted loss either, and there it waits.

## Not read

- The sources of netty-tcnative, BoringSSL, Netty's epoll transport and the JDK. What is said of them rests on the model's memory and on `LinkTest`, which the model did not run.
- The client's routing, the server's queue, placement, rebuilds, lists and kept versions, apart from their tests. Also default compression of pushes, the audit log, change events, the launcher, the benchmarks and most of the manual.
- Tests that are wholly new, but for `GetQueueTest` and a part of `GuardedPartitionTest`. The only JUnit class that it ran was `ResendRulesTest`.
