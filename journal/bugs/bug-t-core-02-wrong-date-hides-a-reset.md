# t-core/02: one event that was dated ahead hid a host's later reset

**Found by** a model-run check of the core.

**How it showed.** A host that sends no `FutureCursor` dated one `#identity` a day ahead, and later reset its stream. None of the next four commits went out, and a `deleted` was dropped as a replay.

**Cause.** An event under an old seq counted as new only if its time was after every earlier one, however far ahead that lay.

**Fix.** Three dates are kept (`stream/dates.go`), and passing any of them shows a new stream: the farthest time, the newest possible one, and the newest commit by the earlier of its rev and its time. In the [stored date](bug-known-04-reset-during-a-restart.md), an impossible rev or a notice's early time now counts as the present.

**Left.** A commit whose rev and time are both up to five minutes ahead hides a reset for that long, as a host with a fast clock must.

**Cost.** A host that ignores cursors and dates its events hours ahead can be taken to have reset when it is dialled again. That costs a sweep.

**Test.** All five rows of `TestOneWrongDateHidesNoReset` fail without the fix.
