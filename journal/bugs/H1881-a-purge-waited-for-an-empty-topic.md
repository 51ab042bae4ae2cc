# H1881: a purge waited for the empty topic of a refused push

**Found by** CI. `CompressionIT.aTrimKeepsTheDictionaryOfThePutsAfterItAndNoErasedRow` waited a minute for its purge, since all log nodes had "yet to delete a push". It failed so in two of five further runs.

**Cause.** A checkpoint began just as the test's push did, and was refused after its topic had been made. In a failing run, that empty topic dated from 17 ms before the checkpoint's warning.
The controllers delete an unknown topic only after two minutes, and a log node counted every topic of no stored push as remains. Our first guesses, a slow disk and a rewrite, were wrong.

**Fix.** A log node counts a push's copy only if its log files have bytes. Retiring the id at the refusal was not built, since a job may begin again with the same id.

**Test.** That test now makes such a topic itself, and keeps its limit. It failed before the fix. No second model has checked the change.
