# N75: a host's `#sync` or `#account` overtook the commits that a resync was letting out

**Found by** a model-run check of the parked commits. afaf386 has it too.

**How it showed.** 60 commits of 600 kB were parked behind a gap. While the resync let them out, the host sent its own `#sync`, or deleted the account. Consumers never got 56 of them.

**Cause.** A resync releases in steps, and those two events did not wait for the rest.

**Fix.** From format 5, the parked commits that chain go out before either is judged.

**Cost.** They then go out at once, as when a host fills a gap ([H3](bug-H3-strangers-delay-everyone.md)). A move or a new key between two steps still costs the rest, as it does any parked commit, and a `#sync` stands in.

**Test.** `TestAHostsOwnEventsDoNotOvertakeWhatAResyncIsLettingOut` (sequencer/state), which fails without the fix.
