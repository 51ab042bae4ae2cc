# S609: one `--confirm` lifted all of a command's checks

**Found by** a tester, a model. A job that needed `--confirm` for a gap in its part numbers replaced 1,000 rows with 2, and a feed of files counted an input twice.

**Cause.** The option was one boolean, which some 25 unrelated checks read.

**Fix.** The enum `Check` names each, and `Confirmed` is the set that the user has lifted. It replaces the boolean in `push`, `write`, `ingest`, `export`, Spark and `PushJob`,
and a seal carries the names to the controller. Every refusal advises its own name. A gap in a finished job's numbers is another check than a shard that a total or a manifest shows to be missing.
A bare `--confirm` still lifts all. A name must follow `=`, since old command lines have the dataset after the bare option.
HTTP has only the confirmation of a dataset's deletion, which lifts nothing else.

**Cost.** `PushJob.Option` is no longer an enum. A controller of 0.4.0 ignores the names, and so refuses an empty push, an odd key count or a lost label that only a name confirms.

**Test.** `ChecksIT.aConfirmationLiftsOnlyTheChecksThatItNames`. It uses the new syntax, so it was not run on the old code. Both scripts were, and showed the bug.
The second script passes a bare `--confirm`, which keeps its meaning, so it still shows a double count. `trials/bugs/S609-confirmed-hole-lifts-feed-checks.py` stands in for it, and follows the refusal's advice.

**The bare option** is no open bug. It is the user's word that every check is lifted, release 0.4.0 documents it so, and the issue that asked for names requires that it keeps that meaning. No message advises it. `DoubtsTest.aBareConfirmationKeepsItsMeaning` holds `ingest` to that.

## Ended in 0.6.0

The bare option is refused, and a check about one incident takes a state. See [confirmations](../confirmations.md).
