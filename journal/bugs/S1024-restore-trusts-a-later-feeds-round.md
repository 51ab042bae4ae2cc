# S1024: a restore took a later feed's round for one from before the backup

**Found by** a tester, a model, from reading the code. The test below then showed it.

**How it showed.** A feed was forgotten and begun anew after the backup. A source without marks then went on at the new feed's start, past messages that the backup lacks.

**Cause.** `Rounds.isOlderThanBackup` compared epochs and rounds, which begin at 1 under each index.

**Fix.** A restored feed keeps its index in the backup, and that is compared too.

**Cost.** Feeds have a new field.

**Test.** `RestoredFeedTest.norIsOneOfAFeedThatWasForgottenAndBegunAnew`, which failed before the fix.
