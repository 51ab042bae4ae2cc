# H1919: the sample for compression exhausted the heap

**Found by** a tester, a model, in release 0.6.0.

**How it showed.** A push of 110,000 keys of 600 bytes ran out of 64 MiB.

**Cause.** `Sample` kept keys, and counted only values.

**Fix.** Keys count toward its 8 MiB. Spark also goes on sampling past its first four tasks while the values are large, so that many small tasks don't keep a push plain. That has no test.

**Test.** `SampleTest.longKeysFillItToo`.

**On real processes.** It showed on release 0.6.0. After the fix its script no longer showed it, and the control passed.
