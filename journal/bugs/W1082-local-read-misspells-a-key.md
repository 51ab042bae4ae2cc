# W1082: an embedded reader without the first schema could miss a session's write

**Found by** a tester, a model, as a lead from reading the code.

**How it showed.** Only in a unit test. The reader spells a UUID or a time as plain text until it has heard of the schema, and it passed the resulting absence on to a session.

**Cause.** `LocalRead` lacked the check that reads from the servers have.

**Fix.** A session's read goes to the servers while the reader knows no schema of a dataset with key columns.

**Cost.** Those reads aren't local. Such a dataset has no rows yet.

**Test.** `RightAnswersTest.aLocalReadThatSpeltItsKeysWithoutASchemaTellsASessionOfNoAbsence`, which failed before.
