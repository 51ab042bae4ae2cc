# H687: after an accepted loss, `tarn restore` refused all later backups

**Found.** A testing model found it in release 0.4.0, with `accepted_loss_spoils_all_later_backups.py`. The refusal named only causes that did not apply.

**Cause.** A table of marks that was once partial stayed so, and a restore rejected any such table.

**Fix.** A partial table says nothing against an epoch that began later, whose trust is `WHOLE`. A restore judges each feed alone. It names one whose marks are lost, and takes the others back.

**Test.** `FeedRewindTest`.

**Cost.** None.
