# N57: an account that was only listed lost a commit

**Found by** a model-run check of the fix for [W8](bug-W8-untold.md), which caused it.

| How it showed | Cause | Fix |
|---|---|---|
| In the middle of a move it was announced as absent or deactivated | Its statuses now counted, but the hour of grace needs the note that only a marked move leaves | Its move is marked. It is in step if the new host has the listed head |
| Its first commit became a `#sync` if its host had listed it under a made-up rev | Any `since` but the listed rev counted as a gap | Only a later one does |

**What remains.** If the host of such an account goes back and writes again, that first commit looks the same as one after a made-up rev, and goes out with no `#sync`.

**Tests.** `TestConsumersAreToldOfAnAccountThatIsOnlyListed`, `TestJudge`.
