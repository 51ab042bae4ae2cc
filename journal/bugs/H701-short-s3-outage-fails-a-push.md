# H701: an S3 outage of 3 s failed a push at its end

**Found by** a tester, a model, in release 0.4.0.

**How it showed.** The push had read all its input, and failed in its last listing.

**Cause.** Only reads had eight tries.

**Fix.** Listings and look-ups have them too.

**Cost.** A wrong endpoint now takes about 25 s to fail. Missing credentials still fail at once.

**Test.** `S3InputIT.theLastListingOutlastsAShortOutage`, which failed with the fix taken out.
