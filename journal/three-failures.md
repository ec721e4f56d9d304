# The three failures, whole and with default flags

**The question.** Does the relay keep its promises through an hour's backlog on 30,000 hosts, and beside forty consumers that are six hours behind, with default flags at a directory like the public one? Neither has had a verdict. The first writes 190 GB, and in both the crowd takes 0.7 to 2.7 GB/s from a relay that needs 50 cores or more, so one machine cannot tell.
The smallest clusters whose 24 GB of free disk hold the logs have fifteen and eight nodes. One run of each is decided on beforehand, and another only after a fix.

**The second question.** With the cures for full links, does `machines/target-thin` keep 2 s three times in a row on nine machines that are not chosen, and how fast does `machines/target-restart` drain?

## The target
