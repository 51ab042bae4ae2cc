# H13: with a region lost, the log and emptied servers wait for each other

**Found by** a tester, a model.

**How it shows.** West is lost, and all other machines restart, the servers with empty disks. The log saves nothing, and said that too
few servers were up, though they were.

**Cause.** Only the servers can show that neither disk at hand was rolled back past a write that it saved with west ([S13](S13-rollback.md)).
With their disks gone, the harmless case and the harmful one look the same.

The harmful one: central is cut off, west returns and saves a write with east, west is lost, and east's log disk comes back as it was when central last heard of it.
Both disks at hand then hold, byte for byte, what they would if west had never returned. The write's only other traces were on east's and west's servers.

**What changed.** Going on could lose a saved write unseen, so the log still waits for west or for `tarn log override`. It now says
that the servers have lost their disks.

**Options.** Controllers could keep the notes too. But to stand in for the servers they would have to have every note, and writes
would then depend on them.

**Waiting is the only right answer** while the notes are kept by servers alone. Every disk that is left holds the same in both cases, so whatever
goes on in the harmless one loses a saved write in the other. That holds too if only one region's servers are emptied. Such servers once
counted as witnesses as soon as they had another region's control state, which did lose a write: [S43](S43-emptied-server-as-witness.md).

**Test.** `WitnessIT.theLogGoesOnAfterARegionIsLostAndTheOtherServersAreEmptied` is expected to fail. `tarn status` has no state to show
then, so it reads the cause from the dry run of `tarn log override`.
`TestimonyTest.emptiedServersAreNoWitnessesAndAreNamedAsSuch`. The tester's script was not run again, and should still show the wait.
