# S601: a push that was never served erased live keys

A tester (a model) found it in release 0.4.0, with a script on real processes. A push of another dataset's backup was refused, or held and aborted. That dataset's erased keys were gone from the target for good all the same.

**Cause.** The command copied ledgers before the push began, and a backup's own erasures before the seal.

**Fix.** The pusher only leaves the keys out, and its seal names the ledgers. A backup's own erasures are saved as a proposal for that push. Once the push is released and loaded, a controller copies the erasures and then activates it (`Takeovers`). Copying after the activation was considered and dropped, since a key that was erased while the push was held would be served for a moment.

**Test.** `InheritedErasuresIT.aPushErasesNothingUntilItIsServedEverywhere` and `anotherClustersExportsBringTheirErasuresOrWaitForThem`; `ErasuresTest.aPushThatHasBegunToEraseCannotBeAborted`.

**Cost.** It needs control format 5. An abort is refused during the copy. The inherited erasures get their numbers after the push began, so the push is rewritten once if it is still kept after half of `--purge-within`. Commands of 0.4.0 can no longer read a ledger's end, which stops their restores with erasures, `--save-ledger`, `--ledger`, and `export --batch` of a dataset with erasures.

**Limits.** A canary can't erase. So a key that its source erases after the push began is served in the canary's region until the trial ends. A takeover that is stuck for five minutes can be aborted, and what it has copied stays erased.
