# A pause overtook commits from after the week

**Found by** a model-run check of [the week's rule](../a-doubt-ends.md).

**How it showed.** A backlog had one commit from within the week of its move, three from after it, and a deletion, takedown or deactivation. Consumers got only the status.

**Cause.** The later commits waited behind the one in doubt. The status was dated after the week too, so it went out at once, and an inactive account shows no head.

**Fix.** Such a status has the host asked. If the pause has ended, a head lets all the commits out. If it lasts, a `#sync` stands in for those in doubt, and the later ones go out before the status.

**Options.** Cutting off at once, with no question, would cost every ended pause its earlier commits. Letting a later commit vouch for those that it builds on would lose nothing, but the rule is that it vouches for none.

**Cost.** In such a backlog an ended pause is not told, and the first later commit is the `#sync`. The check's own test demanded that one as a commit, which would leave the earlier one out in silence.

**Test.** `TestNoPauseOvertakesCommitsFromAfterTheWeek`, with 40 accounts.
