# H1045: `tarn verify` said nothing of the servers that it passed over

A tester, which was a model, saw it once.

**How it showed.** It reported that the replicas agree while a stuck server was being restarted.

**Cause.** It compares only live replicas, as the manual says, and named no others.

**Fix.** It names the servers that hold replicas and count as down. The exit status stays as it was.

**Test.** `AdminTest.verifyGetsAheadOfWritesSkipsTheDeadAndNamesWhoDiffers`.

**Cost.** `VerifyReport` has another component.
