# W70: after a restore, an event that a push of 0.1.0 may have was counted again

**Found by** a tester, a model.

**How it showed.** The upgraded dataset refused such an event, as the fix of W21 has it. Its restored copy counted it twice.

**Cause.** That refusal went by where the push lay in the control log, and the restore is a new push.

**Fix.** An export says before which time its events are unknown, and the restored push keeps that.

**Options.** Taking that time as the push's own would silently drop events that a push as of now lacks.

**Cost.** Nothing.

**Test.** `ControlFoldTest.eventsThatAPushOfTheFirstFormatMayHaveAreRefusedUntilTheNext`, which failed without the fold's part.
