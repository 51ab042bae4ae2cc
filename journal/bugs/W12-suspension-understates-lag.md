# W12: after a machine's suspension, lag is understated and a shortened token goes backward

**Found by** a tester, a model.

**How it showed.** A server that woke from a suspension gave a session an older value than it had seen. An embedded reader
and a `ReadCache` lacked a write of 30 s before, and reported a lag under 1 s.

**Cause.** `System.nanoTime` stands still in a suspension. A shortened token left positions out, and relied on the replica's
lag for them.

**Fix, for tokens.** The control state holds a horizon for each dataset of over 128 partitions: positions that only rise. A
token leaves out what the horizon covers and names its offset, and a read asks for the positions of that horizon or a later one.
When and how far it moves bears only on a token's length. The client's translation between times and offsets is gone.

**Fix, for lag.** `ElapsedClock` is every loop's clock. It compares the wall clock with the monotonic one at each reading, and on
a difference adds what `/proc/uptime` has gained.

**Options.**

| Option | Why not |
|---|---|
| Heartbeats carry a control offset, as `sessions.md` has it | Most heartbeats have since given way to proofs from log nodes, which are dated by durations. It would need a causal chain through brokers, feeds and replies, and another to date a write |
| Never shorten | 30 KB of token at 4,500 partitions |
| Count every gain of the wall clock | A step forward would end requests early, and a call that spanned it would claim to be fresh until that far in the future. It is the fallback where there is no uptime |

**No fix.** A hypervisor can stop all of a guest's clocks. The guest then can't know, and its lag lacks the pause until it next
hears of the log. Only asking the log in each read would tell, and reads must outlast the log. Forward doesn't depend on it, but for a
token that 0.2.0 shortened. That names no positions, so it takes only answers with under 15 s of lag, the age of what it left out.
It is thus right whenever lag is, and the one other choice would be to end all such sessions at the upgrade.

**Cost.** Up to 1 kB a second in the control log, and up to 9 bytes for each partition in the state. A second clock is read with
each time; that was not measured. Writes stay in a token for about 30 s, not 20. Earlier clients refuse the new tokens, and
`accept-loss` ends the sessions that have one.

**Test.** `LargeTokenTest.aReplicaThatLacksWhatTheTokenLeavesOutNeverAnswersItWhateverLagItClaims`, whose case without lag
was the expected failure; `HorizonTest`; and `ElapsedClockTest`, with stand-in clocks. The last two fail if the horizon never moves,
or if the clock counts no suspension.
Both scripts no longer show it.

**Elsewhere.** `tarn export` measured its lag by the same clock. `ArchitectureTest` keeps that out; no export was run across a
suspension.
