# A full bucket never lost its expired and failed backups

**Found by** a model-run check (outside/03).

**How it showed.** A bucket at its quota kept four expired backups for good. In another, the parts of failed backups took all the room that expiry freed. Health said `ok`.

**The cause.** Old backups were deleted only after a new one had been saved.

**The fix.** A store deletes the parts of its own failed try at once. It prunes after each try and every ten minutes, by the proved time, and spares the newest whole backup. A bucket that is too full to take a lease loses those that are older than its stated lifetime, as it does segments. Health warns once three backups are missed, and one has been due for ten minutes.

The report proposed to delete all unfinished parts before each try. A store that is cut off from the leader may still be writing those, and would then publish a newest backup that lacks parts. So another's parts go only after an hour, when no try can end, or once a later backup is whole.

**Cost.** One listing for each store in ten minutes.

**Tests.** `test/regress/restore/quota_test.go`, with a quota of 40 backups.
