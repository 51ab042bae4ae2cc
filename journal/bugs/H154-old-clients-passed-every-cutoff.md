# H154: gets without a priority passed every cutoff

**Found by** reading, in the check of changed tests. No release had it.

**Cause.** A client of 0.3.0 sends no priority, and the new `Shedder` let such gets through, trusting that client's own limit. With many such clients they could queue for seconds.

**Fix.** The server draws a priority for each such get. The parts of one read then get different priorities, so old clients still keep less of their goodput than new ones.

**Test.** A case in `ShedTurnsTest`.
