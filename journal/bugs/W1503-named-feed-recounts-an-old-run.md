# W1503: a named feed counted an old run again

**Found by** a tester, a model, in release 0.5.0.

**How it showed.** After 100 other runs, a rerun of `tarn write --add --feed --run` counted its rows again and exited with 0.

**Cause.** A run's name was any text, and the feed kept the hashes of its last 100.

**Fix.** A run is a number, and any run below the highest is refused (`../numbered-runs.md`). For a feed that 0.5.0 stored, the highest number is recovered from the hashes.

**Test.** `NumberedRunsIT.equalFilesOfTwoRunsBothCountAndNoRunCountsTwice`, and `FileRunTest.storedRunsWithNumbersForNamesKeepTheirOrderThoughMostAreForgotten`.
