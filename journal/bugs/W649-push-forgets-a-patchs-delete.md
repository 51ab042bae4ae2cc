# W649: a full push forgot a patch's ordered delete

A tester, which was a model, found it on release 0.4.0.

**How it showed.** In an ordered dataset without a stream, a patch deleted a key and a full or held push followed. An older put then revived the key.

**Cause.** The pusher and the rules took "streamed" to mean "may remember deletes".

**Fix.** Both ask `DeleteRules.mayRememberDeletes`. If a seal carries no deletes though the served layers may have some, the servers add them, which also covers pushers of 0.4.0. A restore takes over none.

**Test.** `PatchDeletesTest`.

**Cost.** A full push over patches or carried deletes scans them, as it already did over a stream.
