# zstd's contexts are kept in a pool

## The problem

`Coding` and `PackedValues` called zstd-jni's static helpers, each of which makes a native context and frees it again. A trial with one kept context showed that this took
most of the time to unpack 1 KB. Readers pay it for each compressed value, and leaders for each packed put.

## Options

| Option | Result |
|---|---|
| A context for each thread | Not built. Applications with virtual threads would make one for each request, and older zstd-jni, which they may bring, frees a context only when it is closed |
| A pool for each `Coding` | Not built. Its size would grow with the number of pushes, and nothing closes a `Coding` |
| One bounded pool for packing and one for unpacking | Chosen. It keeps two contexts for each core, and at most 32. A thread takes its own slot first, and never waits. What doesn't fit is closed |

A kept context keeps its last dictionary, so each holds on to one that may be out of use. Changing the dictionary at every call cost 0.1 to 0.6 µs more for values of up to 1 KB.

## Results

`trials/ZstdCost.java` on an otherwise idle machine with 32 EPYC cores, old and new in turn. These are one thread's CPU times in µs, as the range of three runs.

| Value | Pack before | After | Unpack before | After |
|---|--:|--:|--:|--:|
| 256 B, streamed | 14 to 20 | 5.4 to 8.3 | 9.2 to 10.3 | 0.6 to 1.0 |
| 1 KB, streamed | 17 to 38 | 8.7 to 12 | 13 to 18 | 4.4 to 5.9 |
| 15 KB, streamed | 60 to 106 | 47 to 58 | 28 to 35 | 19 to 24 |
| 256 B, with a dictionary | 12 to 17 | 2.0 to 2.7 | 9.6 to 16 | 0.7 |
| 1 KB, with a dictionary | 15 to 21 | 4.8 to 7.5 | 11 to 16 | 1.9 to 3.0 |
| 15 KB, with a dictionary | 75 to 102 | 61 to 76 | 28 to 42 | 15 to 18 |

With eight threads, the slowest took 2.3 to 2.5 µs to unpack 1 KB with a dictionary, and 14 to 17 before. The gain is a fixed 10 µs or so for each value, so it matters less at 15 KB.
Its effect on whole reads was not measured.

## What a context keeps

zstd-jni's one-step calls reset the session before they begin, and keep only the settings and the dictionary. So an error should leave nothing behind, but the pool closes such a context anyway.
`ZstdContextsTest` compares 4,000 frames of mixed sizes and dictionaries with those of fresh contexts, byte for byte.
