# W2022: a dataset that was made anew from its backup no longer demanded a count

**Found by** a tester of fixes, a model, before release 0.7.0.

**How it showed.** A push of 700 of 1,000 rows was served without `--expect-rows`.

**Cause.** The demand was handed on only from the live dataset's pushes.

**Fix.** The backup carries it, with the shares of [H2021](H2021-restore-changes-the-norm-of-nulls.md).

**Test.** That bug's test.

**On real processes.** Its script no longer shows it. The control wasn't rerun.
