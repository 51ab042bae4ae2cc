# What the fixes of 0.3.0 cost on the read and write path

[Performance](figures-0.2.0.md#release-030-against-020) has the figures and the command. They are of all fixes together; none was
timed alone, but for the wait of a plain write through the gateway ([O12](bugs/O12-sessions-that-fail.md)).

The clients' CPU rose. The likeliest cause is the entry that each key in flight now has, so that a sequence and plain writes take turns
([H60](bugs/H60-sequence-starves-other-writes.md), [H71](bugs/H71-one-shared-key-starves-the-dataset.md)). That is a guess: no profile was taken.

A first try used `tarn bench merges --seconds 4`. Each run took over the 210 s that it was given, and gave no figure.

## From 0.4.0 to 0.5.0

Release 0.4.0 and a build with the last change to the order of writes (f847bcbd) ran in turn on a machine of 32 cores that ran nothing else. Each run had `tarn bench gateway --seconds 1` on 8 cores, beside
`stream.toml` on 24, with 200,000 keys, 50,000 writes a second, and two windows of 10 s. Of three pairs of runs, the first timed out for both builds while the host was short of CPU. These are the other two.

| | 0.4.0 | With the fixes |
|---|---|---|
| The stream's save p99, by window, in ms | 26, 25; 53, 37 | 29, 29; 41, 32 |
| Its reads' p99, in ms | 3.9, 3.5; 5.9, 4.2 | 3.5, 3.8; 4.0, 3.6 |
| A lone Java `set`, p50 in ms | 5.3; 5.8 | 7.5; 7.7 |
| A get of 100 records of 1 KB over HTTP, p50 in microseconds | 548; 569 | 628; 597 |
| The same over Redis | 545; 754 | 647; 654 |

No request of the stream failed. The lone `set` took about 2 ms more in both pairs, and the cause was not looked for. Writers that share keys pay more; see [S615](bugs/S615-abandoned-write-lands-late.md). Pushes, `ingest` and Spark were not timed.

Two later builds were each run three times in turn with 0.4.0, on the whole machine. The figures are medians, with their ranges. No request of the stream failed.

| | 0.4.0 | With the fixes |
|---|---|---|
| At 2eadb1d8, the same stream's save p99, in ms | 36.6 (30.5-36.9) | 35.1 (34.8-35.1) |
| At 74c919aa, which stamps all writers' attempts, its reads' worst p99, in ms | 7.7 (4.7-8.5) | 5.3 (4.1-5.4) |
| Its client's CPU for each key, in microseconds | 10.3 (10.3-10.5) | 10.1 (8.0-11.0) |
| `bench bulk --only push --push-mb 500`: saves alone, p50 in ms | 154 (148-162) | 155 (154-162) |
| The same, p99 | 209 (200-233) | 250 (235-337) |
| Saves beside the push, p99 in ms | 389 (354-397) | 375 (313-473) |
| A log node's MB/s in the push | 87 (73-89) | 72 (69-83) |
| `bench gateway --seconds 1`: a lone Java `set`, p50 in ms | 8.0 (7.4-9.1) | 8.5 (8.0-8.8) |
| A get of 100 records over HTTP, p50 in microseconds | 715 (706-717) | 765 (742-809) |

In the runs at 74c919aa the host withheld more CPU time from 0.4.0 (78 to 186 s a run, against 15 to 50), so they flatter the fixes. The check of checkpoints, `ingest` and Spark were not timed.

The fixes of outages, at d9ee157c, ran the same stream three times in turn with 0.4.0. No request failed, and no cost showed.

| | 0.4.0 | With the fixes |
|---|---|---|
| The reads' worst p99, in ms | 5.2 (4.5-5.7) | 4.5 (4.0-4.9) |
| The saves' worst p99, in ms | 42 (41-53) | 38 (35-41) |
| The server's CPU for each key, in microseconds | 13.4 (12.3-14.0) | 12.1 (11.8-13.2) |
| The client's | 8.3 (8.2-8.8) | 8.6 (8.2-8.9) |

The last fixes, at 998c9211, ran it three times in turn again. No request failed. The host withheld much CPU time from the first run of each.
The clients' CPU was about 5% higher in the other two pairs, and the cause was not looked for. Python, Redis's sessions and counts, `ingest` and an existing Kafka were not timed.

| | 0.4.0 | With the fixes |
|---|---|---|
| The reads' worst p99, in ms | 4.3 (4.1-9.0) | 4.6 (4.5-6.9) |
| The saves' worst p99, in ms | 37 (31-67) | 35 (34-67) |
| The server's CPU for each key, in microseconds | 12.0 (11.8-15.8) | 11.9 (11.7-13.5) |
| The client's | 8.0 (7.7-9.0) | 8.4 (8.1-9.2) |
