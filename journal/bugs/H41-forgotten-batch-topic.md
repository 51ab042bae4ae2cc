# H41: a retired push's log was kept for ever

**Found by** a tester, a model: report servers.md, from a lead in the simulation.

**How it showed.** Once eight later pushes had ended, a retired push's topic stayed, and was logged as a stray.

**Cause.** The state forgot the push in the record that made it unneeded, and the janitor keeps a topic that nothing accounts for.

**Fix.** From control format 3 on, a dataset lists the ids of the pushes that it has forgotten. The janitor deletes their
topics, and then records that, which takes each id off the list.

**Options.** Forgetting pushes in another order still loses a topic if the log fails to delete for a while. Retiring each id
grows the state for ever.

**Cost.** One more control record for each push. A topic that was left before the upgrade stays, since no record lets it go;
the runbook says how to delete it.

**Test.** `JanitorTest.theTopicOfAPushThatIsForgottenGoes`, which failed before.

**Rerun.** Its script no longer shows it, in one run at 0a32bc90.
