# H21: a hung leader is never benched if another node was away

**Found by** a tester, a model: report review.md.

**How it showed.** A log node's disk hung while another node restarted. Writes still failed 120 s after that one was back.

**Cause, as reported.** `Bench.canSpare` counts only copies in sync. The hung leader is the only one left, and none can join
it.

**Open.** No fix has been tried.

**Test.** `HungLeaderIT` is expected to fail. On real log nodes the supervisor reports the leader as slow but needed, and an
append times out.
