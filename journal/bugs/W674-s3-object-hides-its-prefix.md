# W674: an S3 object hid the prefix of the same name

**Found by** a tester, a model, in release 0.4.0.

**How it showed.** A push of `night/` served the stray object `night`.

**Cause.** A path drops its last slash, and the prefix was listed only if there was no such object.

**Fix.** A name that is both is refused, as it already was further down.

**Cost.** One more request for a lone object. A user who may not list can't see the clash.

**Test.** `S3InputIT.refusesANameThatIsBothAnObjectAndAPrefix`, which failed with the fix taken out.
