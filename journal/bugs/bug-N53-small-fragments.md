# N53: a host that fragments its messages fell behind

**Found by** a model-run check of [H4](bug-H4-escapes-from-limits.md)'s fix, which caused it.

**How it showed.** A host that sent each event's header as a fragment of its own was 22 s late after 40 s, at 500 commits a second.

**Cause.** Every small fragment was charged as waste, though it was part of a message.

**Fix.** A fragment with bytes is never waste. Empty ones and control frames are free for as long as the host's messages pay for them, and only the rest is paced.

**Test.** `TestFramesAmongMessagesAreNotPaced` (outside/outbound).
