# H1420: reads lagged by over 10 s while a drained region was rebuilt (open)

**Found by** [the last check](../last-check-0.5.0.md), which a model made.

**How it showed.** In `run regions --seed 55104 --minutes 7 --rest 5`, 231 values lacked writes that had been saved over 10 s before. That lasted for 25 s, and breaks promises 7 and 10.
The lag reached about 16 s, and every answer reported it truly. The run had 8 cores, which were 87 to 100% busy, and other clusters ran on the machine's other cores.

**Cause.** It is not known. The same seed didn't show this in the check of 0.4.0, so it may come from a fix. No run on more cores was made, so a shortage of CPU is not shown to be the cause.

**Fix.** None was tried, since it was found after the last fixes.

**Test.** `HeavyBugsIT.readsStayFreshWhileADrainedRegionIsRebuilt` makes that run, and is expected to fail. CI skips it, and it has not been run in that form.
