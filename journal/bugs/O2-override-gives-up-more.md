# O2: `log override` gave up more than the disks lacked

**Found by** a tester, a model, as a lead. Another met it while testing W50.

**How it showed.** Three copies of a stream were cut to 21, 41 and 61 records. After the override the log went on from 41. In
another run, with copies of equal length, the stream came back empty.

**Cause.** There were four ways, found by reading. Each holder went on with what it could read itself, and Kafka elected any. A
node that Kafka didn't count on set its short copy aside at once. Repairs run twice after an override, and the second run set a
whole copy aside if a peer still claimed its old end. And a copy that was behind one node's could be replaced by another's
shorter one.

**Fix.** A copy that lacks only its end keeps its start. A node that gives up an end first takes what each other copy at hand can
read beyond its own. A copy that is merely behind is never set aside, and is replaced only from the node that it is behind.

**Wrong guess.** The first fix left out the node that Kafka didn't count on, and the test still failed.

**Test.** `OverrideIT`.

**Rerun.** A script that cuts three streams' copies to different lengths passed at 0a32bc90, in one run: every write that
some disk had was read.
