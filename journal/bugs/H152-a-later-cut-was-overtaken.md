# H152: a push with a later cut was aborted as the older one

**Found by** the oracle's random schedules, at seed 198: "A valid canary was refused: Version 3 overtook it with more recent data". Its cut was 115, and version 3's was 107.

**Cause.** Activating a push aborts the running pushes with older data, and an as-of time alone could make one older. After the log's clock had been 17 s ahead,
every new push was raised to the served version's time. The times then tied, and the push that began first lost, though it had the later cut. A clock that is ahead for
only one of two pushes does the same. No answer was wrong, but the job with the newer data failed, and the manual says that a cut needs no clock.

**Fix.** If a push over a stream names no time, and its cut lies past the new version's, the cuts alone decide. It goes on, and takes the version's as-of time if its own is
earlier, as a push that begins then would.

**Options.** Ordering all pushes by their cuts would let a push as of an earlier time replace a later one, and that time decides which events count. Pushes of a dataset
without a stream have cuts too, from heartbeats, but those say only when each push began.

**Tests.** Two cases in `OverlappingPushesTest`, which both failed before the fix.
