# W655: an aborted canary left its column in all reads

A tester, which was a model, found it on release 0.4.0.

**How it showed.** A canary with a stray column was aborted. All regions showed the column, and the unchanged streaming job was refused for lacking it.

**Cause.** A canary's schemas were shown when its trial began.

**Fix.** They are shown with the activation. Until then only the canary's region sees them, through `States.asServedIn`. A dataset's first schema is still shown at once, since it decides how keys are spelt.

**Test.** `CanaryColumnsTest`.

**Cost.** Writers can't give a canary's new column during the trial unless they add it to the schema. Readers of 0.4.0 get it in whole rows, but can't name it in a projection.
