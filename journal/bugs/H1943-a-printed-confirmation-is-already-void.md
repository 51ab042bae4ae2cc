# H1943: beside patches, a refused push prints a confirmation that is already void

**Open.** A tester, a model, found it on release 0.6.0, with `month/printed_confirmation_is_already_stale.py`.

**How it showed.** Three runs in a row were refused for their nulls, though the later ones gave the confirmation that the last had printed. A patch was served during each.

**Cause.** `NullShares.requireLikeServed` prints the version that was served when the push began, and `PushJob.confirmed` compares with the version at the next start.

**Why it is open.** No fix was tried, for lack of time. The check should print the version that is served at the refusal, as `PushJob.checkKeyCount` does.

**Test.** `ChecksIT.aPrintedConfirmationWorksThoughAPatchWasServedDuringTheRefusedPush` is expected to fail, on real processes.
