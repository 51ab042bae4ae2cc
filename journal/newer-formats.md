# Telling a newer format from damage

**Problem.** One error code, `CORRUPT`, meant both "fails its checksum" and "has an unknown format number". The store did
refuse a newer frame, but the server answers `CORRUPT` by deleting the replica and copying it again, so a downgrade would
have erased the newer files. A leader likewise skipped a stream record of a newer format as malformed, which during an
upgrade would drop a saved write on the old servers only. Both were found by reading the callers, not by a failure.

**Stores.** A code of its own, `NEWER_FORMAT`. Only a header whose checksum holds can give it.

**Stream records** had three options:

| Option | Against it |
|---|---|
| Skip | Old and new servers diverge, silently |
| Always wait | Any writer could stall a partition for good with one record, and random bytes can parse as a high format |
| Wait until the control state is current, then skip | A new format must first be announced in the control log |

The third was chosen. It is the rule that records with an unknown schema already follow, and an old server can't fold the
announcement, so it waits exactly when the record may be real. The release that adds a format must also record from which
offset it counts, or a replay would accept a record that was skipped before.
