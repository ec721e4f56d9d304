# The checker's rule of the true copy

**The problem.** The checker compared feeds with each other and chains with the hosts' ledger, and every run was clean. Yet an application on the second version kept 7 of 14 records, since there a `sync` drops the account. No rule asked what a consumer ends up holding.

**The rule.** An *app* applies the second version's messages as the protocol says, and resumes as stock clients do. At the end its copy is compared with each host's repository, by path and CID.

The simulated accounts have records from before the run, which no feed sends. So what is demanded depends on what the app saw:

| The app saw | It must hold |
|---|---|
| A `sync` or a deletion, or the whole feed begins the account with a `#sync` | Exactly the host's repository |
| Neither | Exactly the records written since the account's first event on the *whole* feed, and a deletion of each older one that is gone |
| That the records are owed | The same, unless the scenario broke that account's exports |

The first event is taken from the whole feed's witness, and not from the app. Otherwise an app that got nothing of an account would owe nothing.

A model-run review added the case of a first `#sync`: an app that got none of its records had owed nothing.

**It failed first.** Before repository entries, `true-copy` showed 20 wrong accounts of 2,971 in each of its three apps. The other rules were clean in that run.

**Why apps are not consumers.** A consumer keeps only digests, so that thousands fit on a machine. An app parses every message and keeps every path, so a run has a few, in the coordinator.
