# H24: one hung log disk makes healthy regions' pushes fail or hang

**Found by** a tester, a model: report log.md.

**How it showed.** The node was benched and writes went on, but pushes failed after 184 s or stayed sealed.

**Cause, as reported.** The node's metadata stands still, but it answers. Kafka's client asks an open connection for
metadata, so one that began there never hears of a new topic.

**Fix.** A log node that has heard nothing of the quorum for 6 s, and saves nothing as a leader, closes its clients' connections every
3 s. A client then asks the broker that it has tried least lately, whose metadata no longer lists the stale one. That serves producers,
readers and admin clients of every release, and also a reader that follows a stale leader without any error.

**Options.** Refusing requests would leave nobody to ask while there is no quorum at all. Having clients open a second connection doesn't work: they ask
the idlest, and a reader's useful ones are never idle.

**Cost.** While the quorum is lost, clients of a broker that saves nothing connect again every 3 s. A client that begins at a stale broker
waits as long.

**Test.** `StaleBrokerIT` for the broker's half, which fails without the fix. `StuckClientsTest` shows that the real producer then asks another.
The tester's script no longer shows it.
