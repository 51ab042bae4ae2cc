# H1152: reads failed for up to 9 s when all of a region's servers restarted

**Known from** `tarn bench clients blackout --regions 1`. No replica is left in that cluster, so the figure is the time that a server takes to start. Shortening it is work on speed.

**With three regions and a light load it did not occur.** Six callers read 20 keys through a gateway, with timeouts of 0.7 and 10 s. All three servers of their region were frozen for 6 s, and later killed and restarted.
None of 8,366 reads failed, in one run with [H690](H690-short-reads-in-a-silent-region.md)'s fix.

The benchmark itself, with three regions on seven cores and before that fix, failed 24,522 reads over 24 s, two thirds of them as `OVERLOADED`. Each other region has one cold server there, and both share a core with all log nodes.
So they probably can't take the load. It was not run with regions of equal size.

`HeavyBugsIT.otherRegionsAnswerWhileAllServersOfOneRestart` runs that benchmark, and is expected to fail. In one run on four cores, after H690's fix, 22,511 reads failed.

With a closed port and an ahead-of-time cache, reads [fail for 5.3 s](../warm-up.md#a-closed-port-and-an-ahead-of-time-cache) at a quarter of the peak. The target is 3.5, so it stays open.

[The timeline](../start.md) shows no wait before a server listens, only about 2 s of work for its one core. The last read now fails at 4.9 s, in one run. It stays open.
