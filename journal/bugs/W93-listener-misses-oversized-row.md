# W93: an embedded reader's listener wasn't told of a row that had outgrown any read

**Found by** a tester, a model, as a lead.

**How it showed.** Sets took a row past 64 MiB, and the listener's copy kept an older value.

**Cause.** The feed skipped a row that it couldn't read, and a scan ended at it.

**Fix.** Both give a `Row` with the key, whose value throws `TOO_LARGE` as a get does. A listener gets it in a call of its own,
which is repeated each second if that refusal fails it, while other keys go on. Meanwhile the reader's status lists it as a trouble.

**Options.** Telling it as absent would be a wrong answer.

**Cost.** None.

**Test.** `ListenerOfLargeRowTest`, which failed before. Its scan was added later.
