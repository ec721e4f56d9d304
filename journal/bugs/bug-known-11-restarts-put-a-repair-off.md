# known/11 (V47): each change of reader began a repair's wait again

**Found by** a model-run check of the known bugs.

**How it showed.** A quiet host's stream left out a commit, and its reader restarted every 25 s. After 155 s there was no `#sync` and no `desynchronized`.

**Cause.** The 30 s of silence that show a commit to be lost were counted in the reader's memory.

**Fix.** From version 7, a reader whose check has waited through 15 s of silence stores the stream's position. A later reader at that position needs only the other 15 s. The time since the sweep was rejected as a count, since nobody may have listened during it. The two minutes until `desynchronized` do go by the sweep's stored time, so readers that last under 15 s still tell consumers.

**Cost.** One small entry in the log for each repair at a silent host.

**Test.** `TestRestartsPutNoRepairOff` fails without the fix.
