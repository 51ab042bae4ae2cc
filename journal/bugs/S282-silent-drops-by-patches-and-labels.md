# S282: patches and labels dropped data without a word

**Found by** an independent test. No release had it. Each guard had been written for a version that is one push.

| What was dropped | Fix |
|---|---|
| A column that only a patch had brought, by the next push that lacked it | A column is served if the full push or any patch has it |
| The served label, and so every labelled write, by a push without `--label` | That needs `--confirm`. Inheriting the label would call a new model by the old one's name |
| The label of a restored backup | An export records it, and its push takes it |
| A patch's deletes, by `export --batch` | It says how many, and fails unless it is confirmed |

A checkpoint over patches also counted their deletes against the full push's keys, which could go below zero. It now leaves the patches' keys out.

**Tests.** `aPushDropsNeitherAPatchsColumnNorTheLabelUnasked` and `aMisspeltDeleteFlagIsRefused` in `PatchesAndGroupsIT`.
