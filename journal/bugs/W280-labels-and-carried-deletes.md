# W280: one label's ordered delete hid another label's writes

**Found by** an independent test, minutes after labels were added. No release had it.

**Cause.** A push takes over the served version's ordered deletes as they stand at its seal, those from after its cut included. That is right while all
versions order the same writes: such a delete then keeps out only what it would replace anyway. With labels, the served version may have applied a delete that
the new one passes over, or finds late.

**Options.**
- Carry nothing when the label changes. A deleted member's late write would then come back with each new model.
- Carry each delete with its label, and only those below the cut. A delta keeps only a key's last delete, and no version folds the writes of a label that is not pushed yet.
  So the new version would need deltas of its own from the previous cut on, and checkpoints would need one for every label. That is the design to build if the two are wanted together.
- **Chosen:** a dataset with an order column refuses labelled puts, sets and deletes. Additions and appends have no order, and may have a label.

**Test.** `PatchesAndGroupsIT#anOrderedDatasetRefusesLabelledDeletes`. The oracle had missed the bug because it took a new version's deletes from the replaced one, as the code does.
