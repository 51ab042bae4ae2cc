# H85: a get that asked for a wait of 500 ms counted as no key of a quota

**Found by** a model that read the fix of [O12](O12-sessions-that-fail.md). A test then showed it.

**How it showed.** At a quota of one key a second, such gets of one key were never refused. Tarn's own clients send none for a user, but any
program with the read right could. A quota of bytes still held.

**Cause.** Servers knew a writer's question, which must not use up the quota, by its wait alone.

**Fix.** It must also name a key of the form that writers use, and find nothing stored there. Writers of 0.2.0 use the same keys.

**Options.** A flag in the request could be set by anyone too. Working out the very key that a writer would name takes about a hash for each partition.

**Cost.** Where a user has stored such a key, the questions count against the quota.

**Test.** `GroupedReadTest.onlyAWritersQuestionCountsAsNoKeyOfAQuota`, which failed before. It replaces a case of `QuotasTest`.
