# S626: after a loss, an export exited with 0 without the writes that stopped servers held

A tester (a model) found it in release 0.4.0, with a script on real processes. It had 100 of 150 rows.

**Cause.** A replica that had some of the lost records counted as having all of them.

**Fix.** If a partition comes from a halted replica and another of its replicas doesn't answer, the export names that server and exits with 1.

**Test.** `PartitionScanTest.thoseThatDidNotAnswerAreNamed` covers the scan, and the tester's script the exit code.

**Cost.** None.
