# H422: after a growth, a push beneath a checkpoint was never split

The fix of W411 made every rewrite wait for checkpoints without a dictionary, which only datasets with erasures get. An independent tester (a model) saw each new partition keep all of its parent's rows.

A rewrite now drops the dictionary, and waits, only in a dataset with erasures. `GrowthTest.aPushIsSplitBeneathACheckpoint` covers it.
