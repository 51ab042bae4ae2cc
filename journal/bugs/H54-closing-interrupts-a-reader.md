# H54: a store that closed under a read interrupted the reading thread

**Found by** `EmbeddedIT`, once in CI.

**How it showed.** An embedded get failed with "Interrupted while waiting for the cluster", just after a damaged base had been
given up. Nothing had interrupted it.

**Cause.** When a shared arena closes, the JVM throws into each thread that is in the middle of an access, and sets its
interrupt too. An embedded get runs on the application's thread, so a swap or a compaction could do the same. That the JVM does
so was shown by a program of ten lines; that this was the failure in CI is inferred.

**Fix.** Wherever the store catches that failure, it clears the interrupt. An embedded get puts back one that was there before.

**Options.** Counting readers before a close would cost every read an atomic operation. The first test ran compiled, and passed
without the fix. Interpreted, 13 of 400 readers were interrupted without it, and none with it.

**Cost.** An interrupt that arrives during the very access that meets a closed store is lost.

**Test.** `ClosingTest.closingABaseInterruptsNoReader`.
