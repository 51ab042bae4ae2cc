# W105: an export that was pushed as of a time counted additions with event times twice

**Found by** a tester, a model, who attacked the fix of [W102](W102-restore-as-of-drops-event-times.md).

**How it showed.** Additions that were saved just before the time were in the file, and counted again on top of it.

**Cause.** A cut by time lies early. Additions in that span were let through if they had an event time, since the push's time then drops them. That fix gave an export its own event times instead.

**Fix.** For an export, any addition or append in the span refuses the push, and the refusal names `tarn cut`.

**Cost.** Under a steady stream of additions an export can be pushed only as of a cut.

**Test.** `DoubtfulCutsTest.soDoesOneWithAnEventTimeIfThePushIsAnExport`, which failed before.

**Rerun.** Its script showed it before the fix, and not after, in one run of each.
