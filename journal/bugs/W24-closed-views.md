# W24: closed views gave a later reply's bytes

**Found by** a tester, a model: report review.md.

**How it showed.** `toArrays` after `close` returned other keys' values.

**Cause.** It lacked the check that `get` has.

**Fix.** Both check.

**Cost.** None.

**Test.** `CallersTest.closedViewsGiveNoArrays`.

**Rerun.** Its script no longer shows it, in one run without its variants.
