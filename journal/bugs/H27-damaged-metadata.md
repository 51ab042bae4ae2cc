# H27: damaged metadata went unseen, and copied disks waited for each other

**Found by** testers, which were models; the first part is in report log.md.

**How it showed.** A bit flipped in the metadata log of the quorum's leader. A replaced node then never started, and a restart of the
damaged one stopped the log. Apart from that, three log nodes whose folders were copied while they were stopped never became ready.

**Cause.** Kafka's metadata was checked only at a start. A copied disk was condemned unless another was seen to be a copy at that
moment, so nodes that started in turn condemned themselves one by one, and none had a holder to rebuild from.

**Fix.** `MetadataScrub` reads the metadata in each round of the scrubber, and patches committed records from another node. If it can't,
as in a snapshot, the node shows as damaged and resigns from leading the quorum. `Judge` keeps a copied disk that no voter accuses
whenever it could not be rebuilt. `Tails` then proves its ends as for any other.

**Cost.** The scrubber reads the metadata too, within its 16 MiB/s.

**Test.** `SavingIT.aRunningNodeMendsItsMetadata` and `JudgeTest.aCopyThatNoVoterAccusesIsKeptIfItCouldNotBeRebuilt`, which both failed before
the fix. The tester's scripts no longer show it.
