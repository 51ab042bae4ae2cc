# H68: a sound session was called forged when a canary was aborted

**Found by** a tester, a model: one that tested the core, first with its checker.

**How it showed.** A read that was under way failed at once with `SESSION_AHEAD`, and told its caller to start a new session.

**Cause.** The client asked for the version after the canary. A server that had yet to hear of it gave the one before the canary as current,
since it names a canary only to a read that asks for that. The client took it for proof that the session's version didn't exist.

**Fix.** Only a read that asked for the session's own version takes it so.

**Cost.** None.

**Test.** `ReadTest.aSessionThatSawAnAbortedCanaryIsNotTakenForForged`.

**Rerun.** Its script no longer shows it, in one run without its variants.
