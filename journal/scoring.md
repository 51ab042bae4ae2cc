# Scoring large records

## The problem

A score needs 1 KB of a 15 KB record, but an entry has one checksum. Copying and checking a whole record took about 1.1 µs
in the prototypes, and five times Valkey's rate left about 0.7 µs for everything. The results are among
[the figures of 0.1.0](figures-0.1.0.md#scoring).

## Reading less

| Option | Verdict |
|---|---|
| Skip the check | Damage would come back as a score. |
| A checksum for each block of an entry | It changes every stored format, and the walk to the vector touches and checks the blocks on its way. |
| Store vectors apart, as Valkey's best layout does | The user must name the field in advance, and a partial update must write two places. |
| Cache checked vectors on the heap | 1 KB a key, beside the same bytes in the page cache. |
| Remember where the wanted bytes are, and their checksum | Chosen: 24 bytes a key, no change of format, and it serves projections too. |

An excerpt is accepted only if two checksums are as remembered: the entry's own, and the excerpt's. One is not enough.
Every overwrite makes a stale slot meet a new entry, so at 1,000 writes a second 32 bits would pass one every 50 days.

## The arithmetic

Nanoseconds for a 256-float dot product in double precision, on a loaded machine with AVX-512:

| Code | ns |
|---|--:|
| Scalar, a `float` query | 220 |
| Scalar, the query widened once | 170 |
| Copied to arrays, in loops meant for the compiler to vectorize | 150–170 |
| Vector API | 40 |

The Vector API is still incubating, so a server logs one warning at its start, and the client, which runs on Java 17, keeps
the scalar code.

**What went wrong.** The first benchmark failed 959 reads while it warmed up. A call took 57 µs on average over the first
5,000, until the optimising compiler had reached it. A server now starts on scalar code, and races the two on another thread.
That also replaced a guess, from the vector width, at which processors would be slow.

## Compressed and merged rows

Streamed puts came to be compressed, and hot keys are the streamed ones. Each score then unpacked 15 KB, which took 16 µs of a key's 23 on the read
thread, and `score-100x15KB` fell from 6 times Valkey to 0.2. Five times Valkey leaves about 1.1 µs a key for the whole server.

| Option | Verdict |
|---|---|
| Store streamed rows unpacked | Every dataset would pay in disk and network for those that are scored |
| A heap cache of excerpts, found by a hash of the stored bytes (`trials/reads/excerpts-by-hash.patch`) | Not run. Each read still copies, checks and hashes 9 KB, which is the whole budget, and each collection copies the new excerpts |
| **A ring off the heap, with each excerpt tied to its entry's file and place** | Chosen. A hit never touches the entry. It also serves compressed pushes, and rows with partial updates |

On five shared cores, one run each, a key cost the read thread 22,700 ns before, and 1,080 with the ring. Fetching the ring's lines ahead, in place of the packed entry's,
then saved about 200 ns by the profile.

## The Vector API is gone

The race chose vector code before it was compiled, in two runs of two. Presumably the scalar code was interpreted or paused. A key then took 70 to 140 µs for over ten seconds, while
the compiler got no time. With a fixed limit in place of the race, the busy compiler never reached the vector code within the run, and the dot product stayed at 231 ns.

`trials/reads/Dots.java` tried plain loops again. Nanoseconds for 256 floats, on a loaded machine, with AVX-512 and then AVX2:

| Code | ns |
|---|--:|
| Straight from the buffer, as before | 200; 125–155 |
| Copied to an array first | 150; 95–120 |
| **And the products in a loop of their own** | **128; 90** |
| Four quarters folded in that loop | 225; 135 |

That is 40 to 80 ns more than compiled vector code. In return there is no race, no incubator module and no warning, and every server gives the same score to the last bit.
The old code is `trials/reads/vector-api.patch`.

## Where it stands

On a quiet 32-core virtual machine, in single short trials, Tarn answered 750,000 keys a second at 1,200 ns. But p99 was 5.3 to 7.3 ms from 400,000 on, so it held only 300,000, where Valkey held 100,000.
The stream's checks of 15 KB records take about 6 ms in each 100. With a sleep after each 0.7 ms of them (`ShortTurns`), p99 at 600,000 on shared cores was 4.6, 3.7 and 5.9 ms,
against 15, 6.9 and 6.8. Four of those trials were void, and its cost to the stream's peak is not measured.

With those sleeps, one run on a quiet machine held 450,000 at 2.3 ms and 520,000 at 3.0 ms. Its variants took turns every 17 ms. A key cost the read thread 1,319 ns with every line of the excerpts loaded
ahead, **1,283 with only their ends**, and 1,239 with [prefetch instructions](lent-replies.md#machine-code-for-the-copy) besides. On the shared machine those were 1,211, 1,191 and 1,101.

## Why 0.6.0 scored less

`score-100x15KB` held 531,000 keys a second before 0.5.0, and 397,000 with 0.6.0 on another machine. So the releases took turns on four cores of one crowded machine (AMD family 26), at 450,000, 530,000, 620,000 and 720,000.
The host voided many trials, and failed some of every build. Cells have a figure for each run.

| | 0.5.0 | 0.6.0 | With this section's changes |
|---|---|---|---|
| The server's ns a key at 530,000, without compilers | 1,280; 1,309; 1,368 | 1,493; 1,373; 1,523 | 1,403; 1,432; 1,401 |
| Of that, checking and storing the stream | 104; 113; 122 | 185; 158; 181 | 148; 151; 143 |
| The highest rate that held, in thousands | None; 718; 725 | 450; 527; 718 | 724; 720; 619 |
| Collections a second, in one or two runs | 1.8 | 2.2; 2.2 | 1.2 |

**So the release was part of the cause.** A key costs 0.6.0 about 11% more than 0.5.0, and now 7% more. The two figures imply a third, and we take the rest for the machine. These runs are too noisy to rank held rates.

- **The release's part** is [the stream's dictionary](compression.md#a-dictionary-for-the-stream). A leader unpacked each put, packed it again, and unpacked that to check it. It now checks the value that it has. The packing stays, and is the dictionary's price.
- **Not explained:** in turns on one core, 0.5.0's read thread scored for 2 to 7% less than later ones.
- **Garbage** was 335 MB a second. Over a third was six small objects for each score. A score now makes none, and adds its products in place and in the same order, so its bits are as before.
  That left the read thread's CPU as it was: 0.95 to 1.02 times, in turns on one core. Checking a string no longer copies it.

| Didn't pay | |
|---|---|
| Other loops for the dot product (`trials/hot/Dots.java`) | All take 70 to 100 ns for 256 floats |
| Keeping views of the buffer as floats, in place of reading it in place | 1.00 to 1.06 times the CPU |
| Partitions show their new writes at different times (`trials/hot/partitions-show-apart.patch`) | We guessed that unpacking a batch of new rows made a burst of 3 ms. Without the stream's thread on its core, a read thread's p95 was 0.3 to 0.9 ms either way |

**The floor.** One core reads memory in order at 37 to 54 ns a KB. But these kilobytes lie 15 KB apart, so latency sets the limit, and not bandwidth. In C, fetching, checksumming and multiplying one takes 261 to 279 ns with these keys,
and 138 to 145 with prefetch instructions (`trials/hot/floor.c`). The kernel adds 175, so the floor is 320 to 450 ns, without a look-up. The read thread takes 800 to 1,100.
