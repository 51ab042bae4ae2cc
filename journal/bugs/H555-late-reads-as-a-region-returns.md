# H555: three reads failed or ended late as a lost region came back

**Found by** [the independent check](../independent-check.md) of release 0.4.0, which a model made.

**How it showed.** One read in a session failed with `SESSION_AHEAD` after 10 s. Two reads with timeouts of at most 0.2 s ended after 1.1 and 1.4 s.

**Cause.** It is not known. The run's eight cores were 93 to 100% busy. No fix was tried.

**Test.** `HeavyBugsIT.readsEndInTimeAsARegionComesBack` repeats that run with its seed, and is expected to fail. It has not been run as a test, since it needs eight cores.
