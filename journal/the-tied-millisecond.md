# A commit from the millisecond of a return

## The problem

After an account returns to a former host, the head that the host names shows which parked commits are strays. Dates decide only before a break, at a deactivation, and where no export comes.
The directory dates a return by its millisecond, and the relay took its start. So a stray from the rest of that millisecond went out, though every clock was right (AC2).
Counting the whole millisecond as absence lost a valid commit in 38 of 2,000 seeds, since simulated hosts write at the instant of a return.

## What else tells the two apart

| Evidence | Used | Why |
|---|---|---|
| The host's head, or a later commit, builds on it | As before | It settles all but what lies before a break |
| The host's head once the account is active again | Yes | A deactivation no longer judges a tied last commit. It lets out only what is from before the departure |
| The host announced the account as active, no earlier than the return, and before the commit in its stream | Yes | The host had taken the account back. At worst the commit is an early write, such as any new host may make |
| The account has never left a host under the commit's key | Yes | A host that goes on with its old copy has only its old key. That the return *changed* the key is no evidence: it usually brings the old one back |
| The relay had heard of the return before the rev | Yes | The tie ends there |
| It chains from a head that the host in between made | No | Mostly that host wrote nothing. And after two round trips a stray of the second chains from such a head of the first |
| The stream brought it before the relay knew of the return | No | So it does most valid ones: the directory's feed is the slower |

With none of these the commit counts as from the absence (`accounts/ties.go`). A row has the length of the tie, and 4 bytes for each key that the account left under.

## An activation that is not relayed

Seed 14031156 lost a valid commit of that millisecond, although its host had announced the account just before. It was the relay's fault.
Ingest had set aside a stray and a deactivation. The activation joined them, and the reader restarted. What is read again from such a run is refused unless it is a commit, and a refusal had no date, so the tie stood. A break followed.

The sign depended on the event's being relayed at the right moment. Reading found three more ways to lose it.

| The activation | Now |
|---|---|
| Lay in a run that was set aside | Its refusal carries its date |
| Was refused by ingest, or by the sequencer, since the relay had yet to hear of the return | It is set aside like a commit, and so comes again in its place |
| Came after a lookup had shown the return, and before the feed dated it | The row keeps it until then |

Dating the first refusal too would need no second reading, but that one passes the strays that are set aside before it, and would vouch for them. Relaying the activation was rejected, since it may be from the absence.
`TestAnActivationThatCameBeforeAReturnWasKnownIsReportedInItsPlace` failed before in its three rows, and `TestAnActivationEndsTheTieHoweverItComes` in the three that demand the commit. The oracle is unchanged.

By reading, the sign is still lost if it is relayed before the relay has heard even of the departure, or if two come before the date and the commit lies between them. The commit is then refused only before a break, which the promises state.

## The two histories that are left

An account returns under its old key at 12:00:00.0005, which the directory gives as .000. Its host announces nothing.
In one history the host makes a stray at .0004, and drops it. In the other the return was at .0003, and the commit of .0004 is valid.
In both the stream then loses a commit, and brings the next. The relay gets the same bytes, and refuses the commit. The `#sync` that the break needs anyway stands in for it.
If a deactivation follows instead, the commit waits, and goes out if the host names it after a reactivation.

## Tests

`TestOnlyItsHostSettlesACommitFromTheMillisecondOfAReturn`, and four of the seven rows of `TestBeforeABreakTheMillisecondOfAReturnNeedsASignOfArrival`, failed before. The oracle is unchanged, and passes the 2,000 seeds.

`TestCommitsFromAfterAReturnOutlastAnOutageAndADeactivation` made its return, its commits and its deactivation at one instant of virtual time, and so demanded the guess.
It now writes 1 ms after the return, and demands the same. `TestCommitsFromTheMillisecondOfAReturnWaitForTheirHostsWord` has the old history and its twin with strays.
