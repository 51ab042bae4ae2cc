# O2: `log override` gives up more than the disks lack

**Found by** a tester, a model: report leads.md, as a lead. It is open.

**How it shows.** Three copies of a stream were cut to 21, 41 and 61 records, and all log nodes were started. After the override
the log went on from 41.

**Cause.** The node with 61 didn't wait with the other two, most likely as Kafka no longer counted on its copy.
`Repairs.settle` sets such a damaged copy aside at once, to be fetched again, before anyone knows that the others have less.

By reading, there are two more ways. Repairs run twice after an override, and the second run sets a whole copy aside if a peer
still claims its old end. And a copy that is behind one node's can be replaced by another node's shorter one. The first would
explain the two halts that leads.md and servers.md couldn't, but neither was reproduced.

**Tried.** A node that gives up a copy's end first took what each other copy could read beyond its own, and a copy that was
merely behind was never set aside. With three copies of different lengths the log still went on from the second longest, so that
was not kept. The next step is for a node that Kafka doesn't count on to keep the readable start of a copy that lacks only its
end.
