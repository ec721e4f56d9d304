# M37: a restore or a new disk forgot that the node with the longest retention had voted

**Found by** a model-run check of the fix of [L6](bug-L6-retention.md).

**How it showed.** Of four nodes one voter had 72 hours, and the rest 30 s. It came back as the spare after a restore, or with an empty folder. Five minutes later the window was cut.

**Cause.** That a node has voted was noted in its row, which both drop.

**Fix.** A node that joins counts as having voted if it takes the address of one that has, or if it alone has the retention that is in force.

To let every spare with that retention count was simpler. But in a cluster of like nodes a dead spare would then have kept the retention from ever being lowered.

**Cost.** None. **Test.** `TestTheLongestRetentionOutlastsItsVotersRow` fails without the fix.
