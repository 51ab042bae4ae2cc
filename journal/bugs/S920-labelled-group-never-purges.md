# S920: a labelled group never purged an erasure

A tester, which was a model, found it in the fix of W661. No release has it.

**How it showed.** A member's rewrite, or a checkpoint of its earlier model, was never activated.

**Cause.** The new comparison of labels also judged the servers' own pushes, which have no label or an earlier one.

**Fix.** It judges only pushes that make a version.

**Test.** `GroupRulesTest.theServersOwnPushesNeedNotHaveTheServedLabel`.

**Cost.** None.
