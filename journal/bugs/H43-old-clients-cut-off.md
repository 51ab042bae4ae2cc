# H43: one ordered dataset cut clients of 0.1.0 off from all

**Found by** a tester, a model.

**How it showed.** Once a dataset with `--order-by` or `--place-by` existed, a new client of 0.1.0 got no control state.

**Cause.** Such a client would misread that dataset, so it was refused the whole state.

**Fix.** It gets the state without those datasets. A server of 0.1.0 polls alike, and might hand that state on, or start from
it after its upgrade. So the state is marked as partial, and this release takes none that is.

**Test.** `IdentityTest.aClientOfFormatOneGetsEveryDatasetThatItCanRead`, which failed before.

**Rerun.** Its script no longer shows it, in one run at 0a32bc90.
