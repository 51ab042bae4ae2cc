# O3: a control log that lost its last records could go unseen

**Found by** a reviewer, a model. A tester saw it once.

**How it showed.** Other records took the lost offsets before any controller claimed its region again. Servers that had read
the lost ones then followed on, and one version's number stood for two pushes.

**Cause.** Two states were compared only by their claims.

**Fix.** The log goes on in a later epoch after a loss. From control format 3 on, each change of epoch counts as a claim, so the
histories differ from the first replaced record. Controllers pass the epoch on with each record. Where only the servers notice
the loss, `log override` goes by their word.

**Options.** A running hash is exact too, but can be compared only within the few minutes of records that a node keeps.

**Cost.** Three bytes a record between nodes. The 256 claims that are kept now include the control log's changes of leader.

**Test.** `ResumptionTest.aLossThatNoControllerNoticesIsSeenByTheServersAndCanBeOverridden`, which fails without the epochs.
