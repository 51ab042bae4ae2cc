# H426: a refused restore had already paused and rewound the feeds

**Fix.** It first tries the admin right with a command that changes nothing, and refuses a canary. No release had it. `SecurityIT` tests it, but has not been run without the fix.

A restore that fails later, as for lack of room, still leaves the feeds waiting until it is run again.
