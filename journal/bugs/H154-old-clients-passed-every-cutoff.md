# H154: gets without a priority pass every cutoff (open)

**Found by** reading, in the check of changed tests. No release has it.

**Cause.** A client of 0.3.0 sends no priority, and the new `Shedder` lets such gets through, trusting that client's own limit. At 1.5 times capacity, with a timeout of 10 s,
they waited 9.2 s in simulated time.

**Cure, not landed.** In `../trials/old-clients-priority.patch` the server draws a priority for each such get, and they then wait under 250 ms. But new clients' empty gets
have no priority either, and nobody has checked what shedding those would do. The patch also has stricter checks for H115 and the rebuild storm, which were never compiled.
