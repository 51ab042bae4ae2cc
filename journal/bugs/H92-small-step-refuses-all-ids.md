# H92: a step of 2 s in the log's time made trimmed streams refuse every id

**Found by** a tester, a model, who attacked the fix of [W90](W90-clock-step-forgets-ids.md).

**How it showed.** After the step, a partition that a push had trimmed, and that was empty or had only recent records, refused all writes with ids.

**Cause.** That fix went by the first kept record, whose time says nothing of how old the last trimmed one is.

**Fix.** A cut keeps two minutes more than the ids' window, so no trim can reach what a step of up to two minutes strands. Only a longer one is checked.

**Cost.** After a longer step such a partition still refuses ids for 10 minutes, as its leader can't tell when it was trimmed.

**Test.** `StrandedIdsTest.noTrimReachesTheIdsThatASmallStepStrands`, which failed before.

**Rerun.** Its script no longer shows it, in one run.

**Since.** Streams now record their steps, as W90 tells. No id is refused any more, and that test has gone with the refusal.
