# W1504: `mget` of GLIDE's cluster client mixed versions

**Found by** a tester, a model.

GLIDE splits a call by hash slot, and gateways knew that only of Lettuce. [W675](W675-cluster-clients-split-calls.md) has the fix and its tests.
