# W1909: a command exited with 0 when it couldn't write its output

**Found by** a tester, a model, on release 0.6.0, with `changes/changes_command_exits_0_on_a_full_disk.py`.

**How it showed.** `tarn changes --all` onto a full disk printed no error and exited with 0.

**Cause.** A `PrintWriter` keeps its errors until it is asked, and no command asked.

**Fix.** `Subcommand.print` throws, so a long command stops at once. The root checks again after any command that has succeeded, which covers help,
the version and the demo.

**Test.** `UsageTest.aCommandThatCantWriteItsOutputFails` failed before the fix.

**Cost.** A command whose reader closes the pipe early, as `head` does, now exits with 1.

**On real processes** the script showed the bug before the fix. After it, the script and its control passed.
