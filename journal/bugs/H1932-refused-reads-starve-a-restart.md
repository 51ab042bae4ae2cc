# H1932: refusing reads starves a restart

**Open.** A tester, a model, found it on release 0.6.0, with `outages/refused_reads_starve_a_restart.py`.

**How it showed.** A server with one core and 10 million streamed keys failed reads for 23 to 25 s after its start under 2,500 reads a second, and for 11 to 17 s under 5.
Those times are noisy.

**Cause.** A server opens its port after 4 s, whether or not its stores are open. Opening them and catching up have the rank `SPARE`, and so wait behind the refusals.

**Why it is open.** No fix has landed, for lack of time. That work needs a better rank while no peer serves the partition.

**Test.** `RefusedReadsTest.aRestartThatReadsWaitForNeedsNoSpareTime` is expected to fail. It shows the cause: the only replica that is up doesn't serve while its slow work gets no
time. It holds that work back by hand, so it measures neither the kernel's scheduling nor the delay. A fix that only made refusals rarer would have to be judged by the script.
