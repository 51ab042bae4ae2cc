# H1926: a rebuild stopped for good on a slow link

**Found by** a tester, a model.

**How it showed.** An emptied server behind a link of 100 Mbit/s stored about a third of its data, and then almost nothing, while the link stayed full.

**Cause.** 48 chunks of 2 MiB were awaited at once, each for a fixed 6 s. Every reply came after its timeout, was dropped, and was asked for again behind the stale ones.

**Fix.** `Transport.transfer` counts its timeout from the last bytes of its own reply, or of one ahead of it. Copies of bases and of streams use it, and so do embedded readers' polls.
When the last awaited transfers time out, their connection is closed, which discards the stale replies. The options are in [timeouts-on-silence](../timeouts-on-silence.md).

**Cost.** A copy stays with a slow donor for as long as its bytes move. A timeout costs a new connection.

**Tests.** `TransferTest`, of which the two cases with sockets failed with the fix taken out.

| `rebuild_collapses_on_a_slow_link.py`, one run each on a crowded machine | Result |
|---|---|
| Before | 120 of 372 MiB after 45 s, for 547 MiB on the link |
| After | Whole after 35 s, for 375 MiB on the link |
| The control | The same |
| `MBIT=20 ROWS=13000` | 186 MiB were whole after 80 s, for 188 MiB on the link |
| `SERVERS=3 ROWS=19000` | 272 MiB a server were whole after 60 s, for 704 MiB on the link |

In the last run most bases crossed the link more than once. I did not look for the cause, or measure whether the old code did the same on a fast link.
