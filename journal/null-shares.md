# Stopping a push whose columns have turned null

**The problem.** A model acting as a user pushed a file in which six of 15 columns were wholly null, and it passed every check. The check of lacking columns looks only at names.
Files and Spark also ran the checks in two orders, so a new check would have been written twice. They had already drifted: a patch of only deletes needed all columns in Spark, and none from a file.

## Options

| Option | Verdict |
|---|---|
| Scan the served version at each push | It needs the read right and a pass over all rows, and the stream changes the shares. Not built |
| Validators that users plug in | Those who push broken rows haven't written one. `--hold` already allows any check. Not built |
| **Each manifest has a percentage for each column,** a byte each, by the field's position | Chosen. A confirmed change becomes the next night's norm, and a rollback brings its own norm back |

The tasks count on the encoded values, so every input format and Spark share the code. A task counts its first 4,096 rows, and then one key in 64.
That took 8 to 15 ns of CPU a row, for 15 columns on one thread, in six rounds of 20 million rows on busy cores. I didn't time a whole push with and without it.
The fold never reads the percentages, so they need no format. A controller of 0.5.0 drops them, and the next push then goes unchecked.

## The rule

It follows `key-count`: under half, where 100 or more are at stake. That alone would stop a job whenever a rare column, such as a promotion's code, swings, and users already met too many refusals.
So a column under 10% is refused only if it has no value left. These thresholds are a judgement, and were not fitted to real jobs.

## Left out

- Zeros. The user's file also had a column of zeros, which still passes. Counters are reset on purpose, so that needs a second share and its own rule.
- Fields within records, patches, backups, and pushes by Java's `PushJob` alone.
- `PushChecks` has the checks of columns and rows. Those of files (`InputEnds`, the files' times, exports' additions) stay with the files, and Spark has its own for exports.
