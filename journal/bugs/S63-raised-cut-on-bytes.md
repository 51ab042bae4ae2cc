# S63: on a dataset of bytes, a cut by time was still raised past later writes (partly open)

**Found by** a tester, a model, who tried to break the fix of S10.

**How it showed.** A log node died during `tarn cut`, so some of its marks were saved seconds after its time. That cut was pushed. A second
push, as of a time within those seconds, was accepted, and lacked writes that were sent 1.5 s after its time.

**Cause.** S10's check reads the records that a raise would hide. It is part of the search for additions near the time, which
datasets of bytes skipped.

**Fix.** They go through it too, with an empty span. So only what lies between the cut and the current version's is read.

**Options.** Dating a cut by its last mark would let one broker's wrong clock block pushes, and would not mend the cuts of earlier clients.

**Limits.** The controller checks against the version that it knows, and the fold raises the cut to that of the version when the push is recorded. One that is activated
in between is not checked, in a dataset of records either. That was read in the code, and then shown with a paused controller. No fix was tried: the command could name the version
that was checked, and the fold refuse any other.

**Cost.** A push whose cut is raised reads the records in between. It was not timed.

**Test.** `CutsTest.aCutOfBytesIsNeverRaisedPastAWriteFromAfterItsTime`, which failed before. `DoubtfulCutsTest.norByAVersionThatIsActivatedWhileThePushBegins` is expected to fail.

**Rerun.** Its script no longer shows it, in one run at d1e77f1e.
