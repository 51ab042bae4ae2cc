# One home for a push's checks

**The problem.** Testers found four quiet ways past the checks: S1897, S1898 and both cases of W1899. The check of times lived in the command, so Spark had none. That of nulls lived in `PushChecks`, which Java's
pushes and restores never reach.

**The choice.** `PushJob` makes the checks, since every pusher has one. Its seal checks the count, the columns and the nulls. A pusher adds only the facts that it alone has: its files' times, its schemas and its count.

| Option | Verdict |
|---|---|
| The controllers check | They would need each file's time and a new format, and a pusher can lie either way. Not built |
| Java must state its input's time | It would break every program that follows the manual, and rows from a live source have none. `checkWritten` is optional |
| No exemption from `hidden-writes` | A standing file of corrections would need a new confirmation each night. The time that the full push was given hides nothing new, so it stays, for patches |
| A column is lacked only if no row fills it | A table with one old file would stop every night. So manifests list partly lacked columns apart |
| The demand for a count is a setting of the dataset | A writer may not change settings, and it needs a format. Manifests hand it on instead, and a program of 0.6.0 doesn't |
| One demand for pushes and patches | An hourly job without a count would stop after every night. Each kind has its own, and follows the other until it has spoken |

**Wrong guesses.** Counting a backup's rows seemed the simplest norm, but they have what the stream filled (H2021). Rows from Spark's driver were taken for constants (H2025).

None of this was timed.
