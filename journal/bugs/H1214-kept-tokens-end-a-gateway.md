# H1214: the tokens of `TARN.SESSION` ran a gateway out of heap

**Found by** a tester, a model.

**How it showed.** Twenty idle connections that had each given 64 tokens of 22 KB ended a gateway of 512 MB.

**Cause.** The parsed tokens were outside every budget.

**Fix.** They count as the connection's requests do. A token that finds no room gets `OVERLOADED`.

**Cost.** An idle connection with over about 1,800 characters of tokens can be ended when others wait for memory.

**Test.** `LimitsTest.theTokensThatAConnectionKeepsNeedRoom`. The tester's script passed in one run with the fix.
