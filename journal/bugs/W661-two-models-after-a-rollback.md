# W661: one read of a group had two models

A tester, which was a model, found it on release 0.4.0.

**How it showed.** A group was rolled back while one member's released push still loaded. The push was then served beside the other member's older model.

**Cause.** The labels were compared only when the push was released.

**Fix.** A group's rollback puts all its released pushes back on hold, with or without labels, and their `activate` fails with CONFLICT. The record that serves a version compares the labels again.

**Test.** `GroupRulesTest.aRollbackPutsALoadingPushBackOnHold`.

**Cost.** A rollout that a rollback interrupts must be activated again.
