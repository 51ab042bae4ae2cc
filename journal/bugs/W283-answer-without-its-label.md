# W283: a labelled version's values came with no label

**Found by** an independent test, during an ordinary swap to a dataset's first label. No release had it.

**Cause.** The client looked the label up in its control state, which can lack the version that a server has answered from. It waited for a newer state only if the dataset had a label already.

**Options.** Always waiting for an unknown version would hold up every dataset's reads at each swap, and make them depend on the control state. Waiting if any push has a label would still miss
a client that was paused for a whole push, and a version that the state no longer lists. **Chosen:** the reply carries the label, in two bytes more than its text, and only for a version that has one.
The client remembers it by version, for answers that come from its cache alone.

**Tests.** `GroupsTest` checks every answer's label, and `PatchesAndGroupsIT` an embedded reader's. `GroupsTest` also reads through a client that gets no control state.
