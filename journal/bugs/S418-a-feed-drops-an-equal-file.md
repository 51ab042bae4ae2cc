# S418: `write --feed` dropped a new file that had the last one's bytes

**Found by** an independent test, before the feature was released. Three quiet hours gave equal files of counts. Each command said "Saved", and only the first counted. A rerun that corrected `--null` was dropped too.

**Cause.** An input was known by its bytes and write options alone, and the last input was always taken for a rerun.

**Options.** Knowing an input by its path would count a retry twice if it fetched its file to a new temporary name. Letting `--confirm` always count again would do that to the retries of any job that has the option for another reason.

**Choice.** The feed also keeps the files' names and times. Equal bytes in other files are refused once the input is finished, since they can mean either. `--run` names an input, so that no guess is needed. A rerun says that it is one. The options for cells are now part of the fingerprint.

**Test.** `FileFeedTest`.
