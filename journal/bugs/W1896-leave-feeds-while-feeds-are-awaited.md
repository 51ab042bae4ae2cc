# W1896: `--leave-feeds` after another restore asked for runs that then counted twice

**Found by** a tester, a model, in release 0.6.0.

**How it showed.** Monday's backup was restored, and then Wednesday's with `--leave-feeds`. The dataset still asked for runs 2 and 3, which that backup had. The sum became 2210 in place of 1110.

**Cause.** The option leaves the feeds and their wait as they are, and the first restore had set them back.

**Fix.** `RestoreRules.begin` refuses the option while any feed is awaited, be it after a restore or a loss, and of whatever kind.

**Tests.** `ResendRulesTest.noRestoreLeavesFeedsThatAreAwaited`. `NumberedRunsIT.aRestoreTakesTheMissingRunsInTheirOrder` follows both of the refusal's ways on.

**Cost.** None but the refusal.

**Runs.** The script showed the bug on 0.6.0. With the fix it and its control passed.
