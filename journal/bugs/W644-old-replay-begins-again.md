# W644: a service's old `--replay-from` replayed again after another replay

**Found.** A testing model found it in release 0.4.0, with `restart_repeats_an_older_replay.py`. A key with 30 additions read 50.

**Cause.** The offsets were compared only with those of the current epoch.

**Fix.** A feed keeps the hashes of its last 1,000 replays, through restores too (`Replays`).

**Test.** `ResumedFeedsIT.offsetsThatStayInACommandLineBeginNoSecondReplay`.

**Cost.** Eight bytes of control state for each replay.
