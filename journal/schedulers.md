# Repeating a push

**Problem.** A scheduler repeats a task whose answer it missed. A repeated push made another version, and a late one brought yesterday's rows back.

| Option | Result |
|---|---|
| Derive the push's id from the run's | No new state. But an id is used once, so a failed run could never be repeated |
| Keep the run's name on its push alone | A push is forgotten with its version, and a late repeat is the dangerous one |
| **The dataset remembers its last 100 served runs, and the rule for beginning a push refuses them** | Chosen. It holds when two starts race, since the controllers decide |

A repeat aborts an earlier start that still writes. Waiting for it would suit a live one, but the usual cause of a repeat is a dead one, which is aborted only after a timeout.

`if_version` is checked by the controllers too, so a request that was held up can't pass. Such a command is noted by its id, or its own resend would be refused for the version that it had made.
