# Where the main job's time goes at full size

## Questions for separate machines

Written before any machine was borrowed. One machine holds 600 servers at most, and then its cores are the limit.

1. Does a cluster of 3 × 1,500 real servers, with 7,500 partitions, start, take a push, swap and lose a region?
2. In each of those phases, when have half of the machines finished, 90% and all, and what do they wait for?
3. What does a batch-get of 100 keys of 15 KB cost there, over TLS, beside an echo with the same 91 messages?

A pilot of 3 × 186 servers comes first. It shows whether 31 servers fit one machine, and what load its network carries.
