# H685: a controller made a useless topic every 5 s

A tester (a model) found it in release 0.4.0, with a script on real processes. It took a checkpoint, an erasure and a growth.

**Cause.** `Rewrites.unsplit` chose a push that the rules would not let be rewritten yet, and the topic is made before the command.

**Fix.** It chooses only among pushes that may be rewritten.

**Test.** `ErasuresTest.aGrowthMakesNoTopicsForARewriteThatMustWait`.

**Cost.** None. The push is still split only after the next checkpoint.
