# t-ops/08: `hosts import FILE` read hosts that the list marked as banned

**Found by** a model-run check of the operator's tools.

**How it showed.** Two joined exports, or a title above plain lines, lost their bans. So did the status `blocked`, a column `is_banned`, and a heading in a comment.

**Cause.** Only the columns of the first heading were looked at.

**Fix.** Each heading sets the columns for the rows below it, and a cell that is just `banned` or `blocked` bans its row in any column. A needless ban is the safe error: it shows in the summary, and loses no event.

**Cost.** None.

**Test.** `TestNoBanIsLostOutsideTheFirstHeadingsColumns` fails without the fix.

**A model-run test of the fix** found that a comment, or a bad row with the word `pds`, passed for a heading, and hid later bans. A later heading must now stand in the hosts' column, or name a column of statuses. `TestNoRowOrCommentIsTakenForAHeading` fails without that.
