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
