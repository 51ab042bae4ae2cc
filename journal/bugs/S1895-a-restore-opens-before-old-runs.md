# S1895: after the upgrade, a restore opened the dataset before the old runs were back

**Found by** a tester, a model, in release 0.6.0.

**How it showed.** Release 0.5.0 wrote runs 1 to 3, with a backup after the first. After the upgrade and a restore, run 2 opened the dataset, and run 3 replaced an application's saved write.

**Cause.** A feed of 0.5.0 has inputs and no run. It was awaited with neither a run nor `until_told`, and `hasFinished` compared with run 0. An accepted loss shared the code.

**Fix.** A feed catches up by itself only if its awaited run is known. That also covers a wait that 0.6.0 has stored. The order of such runs is checked by the stored hashes of their names, and after a loss the last input comes first.

**Tests.** `ResendRulesTest.noRunEndsTheWaitForInputsWithoutNumbers`, for a restore and a loss, and `FileRunTest.inputsOfAnEarlierReleaseAreSentAgainInTheirOrderToo`.

**Cost.** Such a feed needs `--caught-up` after a restore or a loss, until it has had a numbered run.

**Runs.** This release doesn't run beside 0.5.0, so [a stand-in](../trials/bugs/S1895-restore-after-upgrade.py) stops all nodes for the upgrade. Its other steps and its verdict are the script's.
It showed the bug on 0.6.0. With the fix it passed, and so did the script's control.
