# S63: on a dataset of bytes, a cut by time was still raised past later writes

**Found by** a tester, a model, who tried to break the fix of S10.

**How it showed.** A log node died during `tarn cut`, so some of its marks were saved seconds after its time. That cut was pushed. A second
push, as of a time within those seconds, was accepted, and lacked writes that were sent 1.5 s after its time.

**Cause.** S10's check reads the records that a raise would hide. It is part of the search for additions near the time, which
datasets of bytes skipped.

**Fix.** They go through it too, with an empty span. So only what lies between the cut and the current version's is read.

**Options.** Dating a cut by its last mark would let one broker's wrong clock block pushes, and would not mend the cuts of earlier clients.

**A version that came in between.** The controller checked against the version that it knew, and the fold raised the cut to that of the version when the push was
recorded. That was read in the code, and then shown with a paused controller. The command now names the version that was checked. From format 4 on, the fold
raises a cut to that of no other, and the client's resend is checked afresh. A cut that needs no raising passes, so most overlaps cost nothing.

**Cost.** A push whose cut is raised reads the records in between. It was not timed.

**Test.** `CutsTest.aCutOfBytesIsNeverRaisedPastAWriteFromAfterItsTime`, which failed before. So did `DoubtfulCutsTest.norByAVersionThatIsActivatedWhileThePushBegins`.

**Rerun.** Its script no longer shows it, in one run at d1e77f1e.
