# S830: a canary served a key that its source dataset erased after the push began

The model that fixed S601 found it in that fix's design.

**Cause.** A pusher leaves out what the exported dataset has erased when the push begins. Later erasures are taken over only when the push is served in all regions, since a canary may be aborted and an erasure can't be undone.

**Fix.** The seal records how far the push has read each ledger. The controller refuses a canary, also a group's, if a ledger has later keys that the target lacks. The push stays held. The operator can push again, take the ledger over, or leave it. A rewrite of the held push was considered, but replicas serve the older files until they have loaded one.

**Test.** `InheritedErasuresIT.aCanaryLacksAKeyThatWasErasedWhileItWasHeld` takes the ledger over, and `aGroupsCanaryWaitsForEachMembersErasures` pushes again. Both failed before the fix.

**Cost.** One more command before a canary whose source erased keys during the push. `Push.omits_of` is new in format 5.
