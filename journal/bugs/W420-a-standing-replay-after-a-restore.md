# W420: after a restore, a standing `--replay-from` began anew

**Cause.** The restore cleared the feed's record of its replay, so the option looked new, and additions counted twice. No release had it.

**Fix.** The feed keeps its replay, or else takes the backup's.

**Test.** `RestoreIT` now keeps the option in its command line.
