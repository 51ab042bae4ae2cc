# H40: other datasets' pushes brought a checkpoint early

**Found by** a tester, a model: report servers.md, from a lead in the simulation.

**How it showed.** With twelve other pushes running, a checkpoint of 120 s came after 75 s, and took the rollback away.

**Cause.** A version's age was counted in control records, as if all were heartbeats.

**Fix.** It is counted in heartbeats. Version 0 has no such count, and is still aged by records, but it has no rollback to lose.

**Cost.** None.

**Test.** `CheckpointerTest`, which failed before the fix. The tester's script no longer shows it.
