# S1890 and H1891: a late request to the quorum had a copy elected that lacked a saved write

**Found by** a tester who followed up the open remainder of [S1680](S1680-leader-forgets-a-copy-that-it-asked-to-add.md) with a relay that holds single requests.

**How it showed.** A leader asked to add a copy, and that attempt was held. Its retry was refused, since the copy's node was fenced by then. The leader saved a write without the copy,
and its region was lost. The first attempt then added the copy, which was elected. All regions dropped the write (S1890). If another copy knew the write to be saved, the partition stopped and its replicas halted (H1891).

**Cause.** On `INELIGIBLE_REPLICA` Kafka's leader goes back to its last committed set. The refusal changed nothing in the quorum, and neither does fencing a copy that is out of sync, so the first attempt stayed valid.

**Fix.** `FinalRefusals` has the quorum raise the partition's epoch in the same step as the refusal, and answer only once that is committed. [Late requests](../late-requests.md) has the options and the check of all other requests.

A halt also lasted after the log was whole again. `HaltReview` now ends it once the log has the last record of every replica, by content and time, and some replica has seen that record missing before.

**Tests.** `LateRequestsIT.aRefusalVoidsEveryAttemptOfItsRequest` covers a stream, a push and the control log, and `aLeaderOfTheQuorumThatIsCutOffRefusesNothing` a deposed leader. Both fail on 0.6.0.
`GuardModelIT` finds the bug in `requests.pml` with `NO_RISE`. `LostRecordsTest` has the end of a halt, and two cases in which it must last.

**Scripts.** Both showed their bug on 0.6.0, in one run each. With the fix neither did, and both controls passed, also in one run each.

**Cost.** Each such refusal writes one record of metadata, and waits for its commit. The cure is in force once the quorum's leader runs this release. A halted replica reads one or two records of the log every 10 s.
