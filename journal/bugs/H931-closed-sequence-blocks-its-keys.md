# H931: a sequence that is closed with unanswered writes makes its client refuse those keys

**Found by** a tester, a model, who tried to break the fix of [S615](S615-abandoned-write-lands-late.md). It showed in 3 of 3 rounds.

**Cause,** by reading. The outcome of an attempt without a stamp is held for 15 s, and so are its keys. A write that waits for them gives up after 10 s. The sequence could keep its producer open until the answer comes.

**Fix.** It does so now, as part of the fix of [S930](S930-closed-client-insists.md). The keys are free as soon as the log answers.

**Cost.** Closing a sequence waits for that answer.

**Test.** `AbandonedWritesIT.closingWaitsForTheAnswerAndNoLonger`, which failed before.
