# S1180: an old note made a witness of an emptied server

**Found by** a model, which read the fix of [S43](S43-emptied-server-as-witness.md). It was shown on a simulated server, and not on real nodes.

**How it shows.** A server that has lost its note says so, and vouches for no log disk. But any note that it was sent ended that. A log node that is cut off repeats its last note every 10 s,
and that can be older than the lost one. The server would then vouch for a rolled-back disk, as in S43.

**Cause.** Having a note and having lost none were one state.

**Fix.** Only a control state that is fresher than the server's start makes it a witness. Until then it keeps notes in memory and reports them, and it writes the latest when it becomes a witness.
If it restarts before that, it again needs a state that is later than those notes.

**Cost.** An emptied server stays no witness for as long as the controllers are down.

**Test.** `LostNoteTest.aNoteMakesNoWitnessOfAnEmptiedServer`, which failed before.
