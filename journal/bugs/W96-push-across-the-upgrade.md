# W96: a push that ran or was held across the upgrade from 0.1.0 counted late events twice

**Found by** a tester, a model.

**How it showed.** After the upgrade, an addition of an event before the push's time was saved, and its key read 10 for 5.

**Cause.** The refusal of [W21](W21-upgrade-misplaces-sets.md) knew a push of format 1 by its last touch, which a running pusher moves. And it looked only at the current version.

**Fix.** The record that ends format 1 marks the pushes that run or are held. A writer refuses by every push that may yet be served, those
of kept versions too.

**A wrong guess.** At first only a record of format 3 marked them, and the test folded such a record. The tester's script still showed the running push: this
release ends format 1 with a record of format 2, which names the format that its writer knows. The test now folds that.

**What has no fix.** If release 0.2.0 ended format 1, it marked nothing. A push that was touched afterward has the same fields as one as of `now` or a cut, over
which an earlier event must count. Refusing events over all of those would stop sound writers for good.

**Cost.** Such events are refused until the last version of 0.1.0 is retired, which takes two pushes by default, where it took one.

**Test.** `ControlFoldTest.eventsAreRefusedForAPushThatRunsAcrossTheUpgrade` and `eventsThatAPushOfTheFirstFormatMayHaveAreRefusedWhileItIsKept`, which failed before. The latter had
asserted that one push is enough. `eventsAreRefusedForAPushThatRanAcrossTheUpgradeToTheSecondFormat` is expected to fail.

**Rerun.** Its script no longer shows it, in one run.

## The refusal

The pushes that may have run across that upgrade are few, so refusing need not last for good. The record that starts format 4, in a log that began in
format 1, marks each push that names no time, unless an earlier one in its dataset's list shows that format 1 had ended. Later pushes are not marked.
Writers of 0.3.0 obey the mark too.

**Cost.** Sound pushes as of `now` in such a cluster are marked as well, until they are replaced.

**Test.** The expected failure above now passes unchanged.
