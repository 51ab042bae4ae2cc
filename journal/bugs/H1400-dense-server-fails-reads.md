# H1400: a dense server fails reads as a push begins

**Found by** `tarn bench dense --cores 2 --gigabytes 1.6`, with everything on four cores. [2,819 requests failed](../dense-tail.md) in the first window of the push. A profiler shared those cores, so it was put down to that.

**It recurs.** A rerun without a profiler failed 2,164 reads, again all in that window, and gave no wrong answer. Other work shared the machine's disk, and the client logged that reads came faster than it was allowed to send them.

**Cause.** It is not known. That window doubles the rate of reads at once, from 20,000 to 40,000 keys a second, and starts the push too. So it may be a mild case of H461. No fix was tried.

**Test.** `HeavyBugsIT.aDenseServerFailsNoReadAsAPushBegins` is expected to fail. In its one run, 3,331 reads failed in that same window.

**Ended.** With [the queue](../queue.md), the test's command failed no read in three runs of three, on four cores of a busy machine. Before, all three runs had failed over 2,000. Which change did it was not isolated.
The test is no longer expected to fail. The first window's p99 was still 22, 32 and 1,122 ms, while the host withheld 0.5 to 1.1 s of it, and the last run shared two of its cores.
