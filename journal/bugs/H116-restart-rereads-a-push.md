# H116: a server that restarts during a push serves nothing until it has read that push again

**Open. Found by** a tester, a model, with data of real size.

**How it shows.** A server with a current version of 15 MB and a running push of 13.5 GB was killed. All its replicas served again after 22.4 s, when it had read
11.9 GB. An ordinary restart took 2.5 s. Each figure is one run.

**Cause.** `Base.openFiles` reads an unsealed base whole to find its last good block, on the few threads that also open the sealed ones. The seal then reads it once more.

**Proposed cure, not tried.** With each sync, append the synced size, the frame directory and the keys' hashes to a side file, and scan only the tail.
Opening unsealed bases last, on a thread of their own, would bring the service back sooner, but leave the push as late.

**Test.** `BaseBoundsTest.anUnfinishedBaseIsResumedWithoutReadingWhatWasSynced` is expected to fail. It counts the bytes that the opening thread reads,
which are now all 16 MiB of a synced base. It doesn't show the wait for the threads.
