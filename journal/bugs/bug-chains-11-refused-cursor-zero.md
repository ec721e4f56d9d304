# chains/11 (V12): a host that refuses cursor 0 lost commits, with no `#sync`

**Found by** a model-run check of commit chains.

**How it showed.** Such a host was down for a second before its first event. A new account posted three times meanwhile, and once after. Consumers got only the last commit, and no sign of the others, though the host would replay them.

**Cause.** After the error the reader dialled with no cursor. The last commit began the account's chain before the sweep could show a break.

**Fix.** The reader searches for the lowest cursor that the host takes (`stream/oldest.go`): it gallops, and then bisects. It reads only from a cursor just above one that was refused. A silence chooses the next question and settles nothing. If events expire faster than the search runs, it takes the first cursor that works. A host that takes no cursor at all is read live and swept, and is searched again on each connection.

A wrong guess, which the test on whole nodes found: that each connection has the cursor that the search last chose. A second connection that ends at once is dialled again with its own, and two commits were skipped.

**Elsewhere.** The same path followed any stored cursor that was refused as outdated. And a host that hangs up after the `#info` was dialled with 0 for ever. Both now search.

A position that the last release stored after such a refusal looks like a dropped backlog's. That host is still read from its next event.

**Cost.** Such a host gets up to 160 dials before its first event. If it sends no `FutureCursor`, up to six of them take a second or two each, in which its live events can expire.

**Tests.** `TestAHostThatRefusesCursorZeroIsReadFromItsOldestEvent` fails without the fix. `stream/oldest_test.go` has 5,000 seeded hosts. The row "outdated, as an error" of `TestTracker` demanded the dial with no cursor, and now demands the search.

**A model-run test of the fix** found two new bugs. A host that answered a future cursor with a 400, a close or another error got the same question for ever. And at a silent one each question took 5 to 9 s, in which live commits expired. Now any question without an answer counts as future, a silence lasts a second, and the sixth ends the search. `TestASearchForTheOldestCursorThatGetsNoAnswersEndsSoon` fails without that.

**Left.** So a host that refuses cursor 0 and calls no cursor future is mostly read live, as before, unless its seqs are small. `TestAHostThatRefusesCursorZeroIsReadThoughItCallsNoCursorFuture` shows that.

A second test found that an outage of just six dials in mid-search ended it too, and lost commits. A search in which a dial has failed is now made once more, from 0. `TestNoOutageInTheMidstOfASearchEndsIt` fails without that. A second such outage can still end it.

**Second fix.** A search that has given up now goes on over second connections, while the live one lies unread for up to a minute and so keeps what would expire. The test above passes. A host that also takes only one connection is still read live: to search on would lose the events of one that replays nothing. `TestAHostThatRefusesCursorZeroAndCallsNoneFutureIsReadOverOneSubscription` shows that.

**Third fix.** The second connection first asks for cursor 0, whose answer is known. If none comes, the host takes only one, so the live one is closed and the search goes on alone, at up to 0.35 s a question. That last test now passes.

**Cost.** Such a host is unread meanwhile: by the arithmetic, 5 s at seq 30,000 and 11 s at a billion. If it replays nothing, what it writes then is missed.

**Fourth fix.** A review found that any `Retry-After` still ended the search, and so did every 429, which counts as one of a second. The search now waits as it is asked, for 4 s in all, and puts the question once more. And a search that has closed the live connection goes on from the lowest cursor though that has no event yet, since a new live one would skip what comes between. The tests are `TestAHostThatRefusesCursorZeroIsReadThoughItAsksASecondSubscriptionToWait`, whose first row fails without it, and `TestASearchWithNoLiveConnectionEndsAtTheLowestCursorOfAQuietHost`.

**What failed.** The search at first waited for up to five minutes. A model-run test gave the host `Retry-After: 30` and a window of 30 s, and 30 of 65 live commits expired in the connection that lay unread and was then closed. `TestALongRetryAfterLeavesNoLiveConnectionUnread` guards that.

**Fifth fix.** A model-run test gave such a host 50 ms to notice a hang-up. Each question then failed, since it came at once after the last. A search that has had to begin again now notes how long the host took to accept cursor 0, if that is at most a second, and waits so long before each question. `TestAHostThatRefusesCursorZeroIsReadThoughItIsSlowToLetGo` fails without that. A slower host is still read live.

**Open.** A host that asks for longer pauses is read live, as the last row of the fourth fix's test shows. No choice is safe there. To ask sooner breaks its `Retry-After`. To wait loses its live events if its window is short, which only the search could tell. A `#sync` after such a first commit was not tried: the account's chain begins there as at a host whose events have expired.

**A search that began again for ever.** A model-run check of the last fix found it. At a host that takes one connection, answers 429 and notices a hang-up 300 ms late, each question cost a pause. The search ran out of them, the live dial was refused too, and all began again: 0 of 323 live commits came, where 1879d136 relayed them. Now a pause that is asked of a lone connection widens the gap between two, the pauses are counted anew once the live one is closed, and a lone search that has failed is not repeated for an hour. `TestAHostThatIsSlowToLetGoAndAsksForPausesIsRead` fails without this. The last rule has no test of its own.
