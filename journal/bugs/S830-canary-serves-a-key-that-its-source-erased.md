# S830: a canary serves a key that its source dataset erased after the push began

This is open. The model that fixed S601 found it in that fix's design.

**Cause.** A pusher leaves out what the exported dataset has erased when the push begins. Later erasures are taken over only when the push is served in all regions, since a canary may be aborted and an erasure can't be undone.

**Fix.** None was tried. The controller could refuse a canary whose source has erased keys since the push began. Erasing the key in both datasets avoids it.

**Test.** `InheritedErasuresIT.aCanaryLacksAKeyThatWasErasedWhileItWasHeld` is marked as expected to fail.
