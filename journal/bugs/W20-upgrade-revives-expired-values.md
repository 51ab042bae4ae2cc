# W20: the upgrade from 0.1.0 brought expired values back

**Found by** a tester, a model.

**How it showed.** Keys that were only ever set, and had expired on 0.1.0, read their old values after the upgrade, and never
expired again.

**Cause.** A checkpoint of 0.1.0 copies live streamed values into its base, where an expired set hid them. Expiry now falls back
to the base, and took the copy for a pushed row.

**Fix.** Over such a base, a delta with a write from before the checkpoint ended hides the base's row once it expires, however
often it is renewed. Deltas are folded again at the upgrade, so a cluster of 0.2.0 is mended too, unless a checkpoint of 0.2.0 has
passed those writes.

**Cost.** A key that was really pushed, and set in that span, reads as absent after expiry, as it did on 0.1.0. The base doesn't
tell the two apart.

**Test.** A case in `UpgradedRowsTest`, which was expected to fail before the fix. The tester's script no longer
shows it.
