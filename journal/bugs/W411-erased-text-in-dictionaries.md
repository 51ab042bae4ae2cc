# W411: an erasure was purged while a dictionary still had the row's text

A zstd dictionary consists of pieces of the sampled rows. An independent tester (a model) found an erased row's text in it after a rewrite, and in the next night's too.

A sample now has each value's key, and training passes over erased ones. A rewrite compresses without a dictionary. A new dictionary would keep the size, but clients remember one for each version number, and a rewrite keeps the number.
A frame without a dictionary reads the same under the old one. Checkpoints share their push's dictionary, so those of a dataset with erasures use none, and a rewrite waits for them.

A client that first asks for the dictionary after a rewrite can't decode an answer from a replica that hasn't heard of the rewrite yet. A frame names its dictionary, so the client notices, and reads again. A client of 0.3.0 fails that read.
`ErasureIT.aPurgedKeyIsOnNoDiskAndNoReadFailsMeanwhile` searches the disks for the text.
