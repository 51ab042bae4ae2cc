# W410: an erased key came back with a second restore, or with an Avro restore

An independent tester (a model) restored a backup, erased a key, and restored the same backup again. The key was back, because a restore took only the ledger of the dataset that the backup names. An Avro export took none.

Following the chain of restores was considered, and dropped. It misses a dataset that was created again and filled by a job. It would also carry an erasure from a test copy into the real dataset, which can't be undone.
So a restore takes the exported dataset's ledger, and those of the datasets with the target's or the backup's name that didn't end before it. `ErasureIT.aRestoreTakesTheErasuresOfEarlierRestores` covers both cases.
