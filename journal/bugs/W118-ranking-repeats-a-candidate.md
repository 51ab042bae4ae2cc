# W118: a candidate that was named three times filled a top three

**Found by** a tester, a model, whose candidates came from several overlapping sources.

**Cause.** `Scores.top` ranked the places of the request, and knew nothing of their keys. HTTP, Python and the embedded reader all rank through it.

**Fix.** `Scores` has the encoded keys, and `top` takes each key at its first place. `scores` still has a value for each place.

**Options.** Comparing the keys as the caller gave them would miss `17` beside `"17"`, and arrays of bytes. Refusing a repeat would make every caller remove them first.

**Test.** `ScoresTest.topNamesEachKeyOnce` and `HttpTest.aRankingNamesEachKeyOnceHoweverItIsSpelled`, which fail without the comparison of keys. The tester's script no longer shows it.
