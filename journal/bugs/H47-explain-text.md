# H47: tarn explain crashed on a set or an append of text

**Found by** a tester, a model: one that tested the operator's tools of 25da43d9.

**How it showed.** `INTERNAL`, with a `ReadOnlyBufferException`.

**Cause.** The JSON writer takes a string from its buffer's array, and was given a read-only buffer.

**Fix.** It gets a copy.

**Cost.** None.

**Test.** `ExplainIT.aSetOfTextIsShown`.

**Rerun.** Its script no longer shows it, in one run without its variants.
