# What the search after a move still gets wrong

**Found by** a model-run check of the search's mends, on real lone nodes, each with a control. All are open, and none has a test of its own. The first, third and fourth came with the search.

| Steps | What happens |
|---|---|
| Three announced moves while the relay is stopped, and then two pauses or takedowns | Valid commits stay unsent until the account is active again |
| Commits after a move, a break, and one later unlike or edit of what they wrote | None of six goes out, and a `#sync` stands in |
| The same record under the same TID at both hosts, and a return | The strays go out |
| An export that takes 30 s | It is fetched twice, so the gap takes about 140 s to mend |

The third lets an old host's commit out for the sake of valid ones, which P3 forbids. It should be mended first, or the search should keep no commit that is dated within a dated absence.
