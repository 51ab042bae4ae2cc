# W376: programs of 0.3.0 misread groups and patches

**Found by** reading the code. A Java client of 0.3.0 reads a group's members one by one, and so can mix their versions. An embedded reader of 0.3.0 doesn't know a version's patches, and would serve the push beneath them under the patched version's number.

**Options.** Leaving such datasets out of an old program's state would say that they don't exist. Refusing the feed is not enough, since a reader needs no new data to serve the same base under a new number.
**Chosen:** servers refuse the gets and the feed with a message that names the feature. In the state that old programs get, such versions name a twin of their push that no server has, so their readers never hold them.
The first fix gave them a cut below the stream's start. `RollingUpgradeIT` showed that it did nothing, since that release keeps one cut for each push. A high minimum position would stop its writers too.
An old client may still read a labelled dataset, whose values it gets right.

**Tests.** `OldReadersTest`, and `RollingUpgradeIT` with the release's own client and reader.
