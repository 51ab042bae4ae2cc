# W17: a replaced Spark driver that woke counted its batch again

**Found by** a tester, a model: report loading.md.

**How it showed.** All 1,000 keys went from `n=2, day=2` to `n=3, day=1`.

**Cause.** The notes were listed once, and those of later batches were taken for outdated.

**Fix.** An attempt lists the notes after it has made its own. It stops if the batch is saved or a later one has begun, and
otherwise counts the other driver's attempts as earlier ones. Only lower batches' notes are deleted.

**Options.** A later batch's note may also be left by a repair (S20). Its hash tells the two apart.

**Cost.** One listing for each attempt.

**Test.** `BatchNotesTest.aDriverThatWasReplacedMakesNoAttempt`.

**Rerun.** Its script no longer shows it, in one run without its variants.
