# S4: a restarting node proved its end against nobody

**Found by** a tester, a model.

**How it showed.** A write was saved on a retired log node and one other, which crashed and lost its last moment. That one led at
once without the write, and the end of the move deleted the last copy.

**Cause.** `Peers.among` dropped holders that the cluster file lacked, and no other holder counted as proof.

**Fix.** The `Roster` adds every broker that holds a copy or votes, at the address of its registration in Kafka. A node that has
no metadata yet hears of them in the others' reports. The proof of ends, repairs and the guard all go through it. A retired node
that has run before may also start again, which its old file used to forbid, since others may now wait for it.

**Options.** Keeping former members in the control state would miss clusters that are in the middle of a change, and nodes that start
with no controller up.

**Cost.** A node that starts after the retirement names the retired one by its broker id.

**Test.** `ChangingMembersTest`, and the retired node's restart in `LostDuringChangeIT`. The first failed with a roster
that leaves out retired holders. In the tester's script the node now waits, and the write is kept.
