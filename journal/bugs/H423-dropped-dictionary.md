# H423: reads failed as corrupt while replicas moved to a rewrite

A client remembers one dictionary for each version. An independent tester (a model) had a client learn of a rewrite's empty one, and then read from a replica that still had the old files.

Such a value names a dictionary, so the client now forgets what it knew, empties its cache, and reads again. Without emptying the cache it never recovered, since servers kept confirming the value that it held.
`CompressedReadTest` covers both. A client of 0.3.0 still fails such a read.
