# H21: a hung leader is never benched if another node was away

**Found by** a tester, a model.

**How it showed.** A log node's disk hung while another node restarted. Writes still failed 120 s after that one was back.

**Cause, as reported.** `Bench.canSpare` counts only copies in sync. The hung leader is the only one left, and none can join
it.

**Fix.** One rule, in `Stalls`: a leader is fenced when one of its partitions has saved nothing for 5 s, while enough other copies
are up, have room, save themselves and reach each other, and one of them could be elected. A partition saves nothing if too few
copies are in sync, or if its leader says that records or its own syncs have waited 5 s, or that it hears no quorum. Kafka then elects a
copy that has every saved record, as after a crash. The deposed node falls in again wherever it can keep up, and is benched for 10 s if it
can be spared.

Copies that fall in count as progress, and each change that doesn't help doubles the wait, up to 80 s. Otherwise a log that is only slow to
start would have its leaders changed for ever.

A node that refuses a leader is no successor. Such a refusal can follow an override, and it stays the operator's to settle.

**Options.** A first attempt let `Bench` count eligible copies for a node whose sync had hung. That is one more sign, and does nothing for H22.
An election for the one partition can't work, since Kafka keeps a leader that is the last in sync.

**Cost.** The node loses the lead of all its partitions. Writes wait 5 s after the other copies are back, or 10 to 13 s from the fault.

**Test.** `HungLeaderIT`, which failed before, and `StallsTest`. The tester's script no longer shows it.
