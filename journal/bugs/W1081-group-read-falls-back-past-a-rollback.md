# W1081: a group's read could fall back to the push that a rollback had rejected

**Found by** a tester, a model, as a lead from reading the code.

**How it showed.** In a unit test, one member could serve the rollback and another couldn't, and both answered from the rejected version. It was not shown on a cluster.

**Cause.** `GroupRead` lacked the rule that a single dataset's read has.

**Fix.** It doesn't fall back past a rollback, or from a version that the client doesn't know yet.

**Cost.** Such a read waits for the slower member, and fails if its time runs out.

**Test.** `TogetherTest.norFromWhatIsOrMayBeARollback`, which failed before.
