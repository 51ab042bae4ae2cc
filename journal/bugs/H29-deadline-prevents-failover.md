# H29: AsyncClient never left a frozen gateway

**Found by** a tester, a model.

**How it showed.** 0 of 976 reads with a deadline of 1 s were served in 50 s.

**Cause.** A cancelled call counted for nothing.

**Fix.** A gateway rests once calls to it have been cancelled for a second in which it answered nobody.

**Options.** Hedging would send each slow read twice.

**Cost.** None.

**Test.** `test_callers_with_deadlines_leave_a_frozen_gateway`.

**Rerun.** Its script no longer shows it, in one run without its variants.
