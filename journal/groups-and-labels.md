# Groups and labels

## The problem

During rollbacks of two embedding datasets, one HTTP call mixed two models' vectors in 592 of 1,405 answers. A streamed vector also counted in every version, whichever model had made it.

## Groups

**A group has no versions of its own.** Each member keeps its list, and one control record gives all members the same number. A member without news serves the same layers under that number, which costs a replica nothing.
Servers, sessions and old clients therefore know nothing of groups. One list for the group would have changed every reader of a dataset's versions. The price is that one member's patch or checkpoint empties clients' caches of all members.

**A call reads first, and agrees afterward.** Picking one number beforehand needs the members' routes, canaries and fallbacks in one place. Each read already settles those for itself, and outside a swap all arrive at the same number.
In ten simulated schedules of constant swaps and faults, 82,693 calls needed 19 second reads, none failed, and none mixed two models (`GroupsTest`).
On real processes, with each server and controller of one region killed during a swap, none of 14,952 HTTP calls failed or mixed (`PatchesAndGroupsIT`).

A discarded answer must not raise its session, or the call could not fall back. So each read runs in a stand-in for its session. That stand-in caused W284.

If one of the pushes that were released together is aborted, the others are held again and not aborted, since each may have taken hours. A trial's pushes all end together.

## Labels

A labelled write is folded into deltas, as an ordered one is, and each version's deltas pass over other labels. A labelled put is stored there as a plain row, so it is served without merging. Its speed has not been measured.

Compaction already let a set replace an earlier set of the same shape. A labelled put or delete takes its label for its shape, and so replaces only that label's last one.

The label was first looked up in the client's control state, to leave the wire alone. That was wrong (W283), and replies now carry it.

The model that was checked beforehand left out the ordered deletes that a push takes over. With labels those gave wrong answers (W280), so an ordered dataset refuses labelled puts, sets and deletes.
Loaders refuse `--label` with `--id`, because a rerun looks its ids up in the log without regard to labels.
