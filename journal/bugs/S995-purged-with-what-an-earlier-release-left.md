# S995: after the upgrade, an erasure read as purged while the log had its keys

A tester (a model) found it, with a script on real processes.

**Cause.** The upgrade looked for quoted rows only in the last eight ended pushes. Servers of release 0.4.0 also noted no later write of an erased key, and a missing note counted as no write.

**Fix.** Every dataset from before the upgrade waits for a trim of the control log. One that has erasures and a stream also waits until the nodes have deleted what the stream had at the upgrade.

**Test.** `AbortReasonsTest` failed before the fix. `PurgesTest.writesThatAnEarlierReleaseDidNotNoteCountUntilTheyAreTrimmed` needs the new field, so only the tester's script has shown that half on the old code.

**Cost.** After the upgrade, all earlier erasures read as waiting until those trims.
