# H2170: writers that awaited `room()` were refused as overloaded

**Found by** the tester of [the log's window](../log-overload.md), by reading and then on real processes.

**How it showed.** `MBIT=400 WRITERS=rrrr SECONDS=20 python3 journal/trials/bugs/writers_under_overload.py` has four clients that await `room()` before each batch.
Parts of their batches were refused, so those batches ended as unknown. Nothing saved was lost. Without the narrow link none was refused.

**Cause.** `room()` lets 16 MiB be unsaved, and the appender refused what had waited 4 s for its share. So a client that got under about 4 MB/s was refused however well it behaved.

**Fix.** `room()` tells the log that this client slows down by itself, by `Log.bePatientWith`. Its writes to that dataset then wait as a sequence's do, for up to 15 s.

| One run each | Saved | Refused | Unknown |
|---|--:|--:|--:|
| 0.6.0 | 17,945 | 0 | 2,485 |
| Before | 25,458 | 921 | 321 |
| After | 25,740 | 0 | 0 |

**Tests.** `SharesTest.aWriterThatSlowsDownByItselfIsNotRefused` and `WriteOverloadTest.theLogHearsOfAWriterThatAwaitsRoom`.

**Cost.** A client that has called `room()` once stays patient with that dataset, so its backlog lasts longer after an overload.

**What remains.** Far below the documented 4.5 MB/s for a client, writes still miss their deadlines, and some of those are refused. That happened to a lone writer at 100 Mbit/s, where 0.6.0 left four fifths unknown, and to the four writers after the fix while other clusters shared their cores.
