# Q26: consumers were not told of an account that they had only from `listRepos`

**Found by** a model-run check of the fix for [W8](bug-W8-untold.md). The release before had all six.

| How it showed | Fix |
|---|---|
| It moved to a full host, and was held | One that was in elsewhere moves in |
| It was let through with no event, though consumers had seen `throttled` and could not fetch it | It gets its status, once its host has answered, and a `#sync` |
| A change of handle from while it was held never went out, nor any later one | That is sent when it is let through |
| It was listed as deactivated, and its commits went out with no `active` | A commit beyond the listed head is parked, and its host asked. Taking it for a reactivation called an account active whose key was rotated while it was down (Q62) |
| After `accounts takedown` and `restore` it was called active | The listed status is kept as its host's |
| After an unusable document its new host was never added | Its move is followed |

**Cause.** Each of these rules asked only whether an event of the account had been relayed. `accounts/listed.go` now has them.

**Cost.** A download for each listed account that is let through.

**Tests.** `TestAListedAccountIsFollowedToItsNewHost`, `TestConsumersAreToldWhenAListedAccountIsLetThrough`, `TestAnAccountThatIsListedAsInactiveIsActiveOnlyOnItsHostsWord`.
