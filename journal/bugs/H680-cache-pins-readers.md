# H680: small gets with many sets of fields filled a gateway's heap

**Found by** a tester, a model.

**How it showed.** A gateway ended after about 12,000 gets of one row, with 600 sets of 200 fields.

**Cause.** Each entry of `RenderedValues` kept its reader of about 70 KB alive, and weighed under 1 KB.

**Fix.** An entry holds only a small object that stands for its reader.

**Cost.** None.

**Test.** `RenderedValuesTest.aTextDoesNotKeepItsReaderAlive`.
