# H812: a held patch couldn't be read in a canary's region

A tester, which was a model, found it on release 0.4.0.

**How it showed.** Each such read failed at its timeout.

**Cause.** A held patch's number depends on the base beneath it. The client took the canary for that base, and the servers the current version.

**Fix.** The client uses the recorded dataset too, and works the number out again whenever the read starts over.

**Test.** `GuardsOverPatchesTest.aHeldPatchCanBeReadWhereACanaryIsServed`.

**Cost.** None.
