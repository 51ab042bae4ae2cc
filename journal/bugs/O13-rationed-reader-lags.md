# O13: an embedded reader with a rationed feed lagged past 10 s

**Found by** a tester, a model, in the manual.

**How it showed.** It was not provoked on a cluster. `StaleCopy` took each rationed reply for proof of freshness, so it kept the
reads at any lag, which its test shows.

**Cause.** A crowd of rationed readers had once sent all its reads to strained servers (see `embedded.md`), and the cure had no limit.

**Fix.** Rationing excuses a lag of up to 9 s. Past that the servers get the reads while they answer within 500 ms, and otherwise
one a second.

**Cost.** Servers that can't feed their readers for 9 s get those readers' reads until they shed them. That was not measured.

**Test.** `StaleCopyTest.aRationedReaderKeepsItsReadsUntilFreshIsAboutToBreak`, which fails without the limit.
