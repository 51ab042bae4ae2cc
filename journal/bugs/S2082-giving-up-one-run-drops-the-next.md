# S2082: the confirmation that gave up one missing run shut out the next too

**Found by** the tester of [S2060's fix](S2060-W2064-second-cases-of-the-feeds-fixes.md), a model, on real processes, before release 0.7.0.

**How it showed.** After a restore, runs 2 and 3 were missing and run 4 was refused. The refusal offered a confirmation to go on without run 2. With it, run 3 was shut out too.

**Cause.** The confirmation lifts the whole gap, and its text named one run.

**Fix.** The text now says that it gives up all runs before this one. What it does is unchanged, so the tester's script, which takes the offer, still shows the lower sum.

**Test.** `FileRunTest` checks the text.
