# H76: Python's Decimal with an exponent was refused as rounded

**Found by** a tester, a model: one that tested the clients.

**How it showed.** `Decimal("1E+20")`, which `normalize()` gives, "has been through a floating-point number".

**Cause.** The client sent its text with the exponent, which is how the gateway tells a double.

**Fix.** It sends all digits.

**Cost.** Nothing.

**Test.** `test_a_decimal_has_no_exponent_that_would_pass_for_rounding`, which failed before.
