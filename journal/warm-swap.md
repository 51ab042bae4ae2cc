# A swap that finds the cache warm

## The problem

A cached entry counts only for the file that it came from, so a swap voided all of a dataset's pushed entries, and its streamed ones from before the cut. A cache of 75 GB holds 5 million
rows of 15 KB, and takes minutes of reads to fill. The disk is a dense server's limit ([dense-tail.md](dense-tail.md)), and its load would double for that time, on all servers at once.

The benchmark hid this twice. Its cache fills in a second or two. And its updates have the reads' skew, so the most read keys lie in the stream, after the cut. Its step `swap` now pushes without updates.

## Options

| Option | Verdict |
|---|---|
| Scan the new base after the swap | Not built. 600 GB take five minutes at 2 GB/s, on the disk that is already overloaded |
| Read the cached keys' new rows between the seal and the swap | Not built. It takes 1.6 million more disk reads and delays the swap by minutes. A base's index has too few bits of a key's hash to find it in the cache, so it would walk the whole cache |
| **Take the rows from the push's blocks as they pass** | Chosen. No disk read, no delay, and nothing new for the controller to know |

A key may now have a second, coming entry. Only cached keys get one, and none that the stream has written since the cut. The first read of the new version drops the old entry, and a later write drops the coming one.
An aborted push's entries go as the ring passes them.

The two versions share the room while the push runs. Hits grow only with about the fifth root of a cache's size at Zipf 0.8, which makes that cheap. `trials/WarmSwap.java` runs the cache alone,
with 2 million keys. Its 20,000 reads after the swap stand for 400,000 at 40 million keys, so for the first seven seconds. One run each, in misses per 100 reads:

| Share of the cached keys that get a coming entry | Usual | At the push's end | After the swap |
|---|--:|--:|--:|
| None | 36 | 36 | **80** |
| A fifth | 36 | 38 | 55 |
| **A third** | 36 | 40 | 50 |
| Half | 36 | 42 | 47 |
| A third, if making room gives up as early as for a read's entry | 36 | 39 | 54 |

A third was chosen since the disk also takes the push's writes before the swap, and a push may be held for hours.

On a real server (`tarn bench dense --cores 2 --gigabytes 1 --steps swap`, one run on shared cores), the misses of each half second went from 41 to 44 in 100 through the push, and were 52 after the swap. The old build was not run in turn, so
the gain rests on the model.

## What it costs, and leaves

- The four more misses above, until the swap.
- 400 to 570 ns for each pushed key of 2 KB in that model, on shared cores, copies included. A dataset that fits in memory pays nothing, and a hit in the cache does no more work than before.
- With rows of 100 bytes, the threads that do it took up to 0.7 µs for each pushed key. That about doubles a server's CPU for such a push.
- A rollback and a restart still start cold. So does the part of a push that arrived before a restart.
- A mapped dataset whose next version doesn't fit has no cached keys to go by.
