# H1681: a push buried its slowest log node, and the stream's writes failed

**Found by** the [run of 3 × 1,500 servers](../where-the-time-goes.md), in which 276 tasks pushed to 12 leaders.

**How it showed.** Copies of the push dropped out of sync thousands of times. The supervisor deposed a leader ten times in 40 s, and each deposal also took that node out of the streams' partitions.
Saves took 13 s at p99, and 10,377 writes failed. The log's machines were a third idle. The same churn led to [S1680](S1680-leader-forgets-a-copy-that-it-asked-to-add.md).

**Cause.** A task had one window for all leaders, which followed their mean delay. Eleven quick leaders kept it growing while the twelfth fell behind. Every earlier test had one leader for a push.

**Options,** in a model of queues (`../trials/full-size/PacerModel.java`). It has 276 tasks, blocks of 300 KB, and one of 12 leaders at 40% of the others' speed. Followers drop out at 5 s.

| Option | That leader's longest queue once settled |
|---|--:|
| One window, by the mean delay | 185 s |
| One window, by the age of its oldest block | 28 s |
| That, with a smaller floor | Over 100 s, since quick leaders regrow the window before a block has aged |
| A window for each leader, each with the floor of 1 MiB | 21 s |
| **A window for each leader, which share the floor** | 5.1 s |
| That, resting between blocks once a window is under one block | 3.7 s, but the slowest task got half as much |

The first guess was the second row. With one leader the chosen rule is the old one.

**What is left.** Each task keeps at least one block in flight to each leader. So a leader must save one block of every running task within 5 s. At 100 MB/s and 1 MB a block, that is 500 tasks at once.
A deposal still costs a node all its partitions, whichever of them stalled.

**Test.** `PacersTest`, which fails with one window.

**A race that the fix widened.** `Appender` asked whether a block was cancelled before it asked for room. A cancellation between the two made room, and the cancelled block was sent. `AppenderTest` caught that once. The order is now the other way round.
