# S1970: a job's user pushed an export, and Tarn forgot whose erasures apply

**Found by** a tester, a model. The script is `journal/trials/bugs/S1970_writers_held_export_forgets_its_source.py`.

**How it showed.** A user without the admin right pushed an export with `--hold`. Its dataset then erased a key, and the activation served that key without a question.

**Cause.** With nothing to erase yet, `Inheritance` let such a user go on by forgetting the source altogether.

**Fix.** The source stays in the seal as one that is not taken over, so the activation checks it.

**Cost.** None.

**Test.** `SecurityIT.aWritersHeldExportStillAnswersToItsDatasetsErasures`.

**Rerun.** Its script no longer shows it, and the control passes, in one run each. I did not see the test fail.
