# H56: after all log nodes were replaced, one restart of the log cut running nodes off from it

**Found by** a tester, a model, who attacked the fix of [H4](H4-renewed-log-is-lost.md).

**How it showed.** Every log node was replaced by the runbook, and all worked. After the log had later been down for 10 s, no controller,
server or gateway reached it again until it was restarted.

**Cause.** H4's fix gave the recorded members only to new Kafka clients. A running one that reaches none of its brokers forgets them, and goes
back to those that it was made with.

**Fix.** `Bootstraps` is a view of the present members, and takes the place of that list in producers, readers and admin clients. The first and
the last need reflection.

**Options.** New clients at each change would fail the writes and requests that are under way. With `metadata.recovery.strategy=none` a client
knows only the brokers that weren't fenced when it last asked, which may be one.

**Cost.** None.

**Test.** `StuckClientsTest` has a case for each kind of client, and all three fail without the fix.
The tester's script no longer shows it.
