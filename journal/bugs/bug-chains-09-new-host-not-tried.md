# chains/09: a new host that had been down was not tried when it returned

**Found by** a model-run check of commit chains.

**How it showed.** An account moved to an unknown host that was down for 135 s. 105 s after its return it had still not been added.

**Cause.** The pause between tries of such a candidate doubled up to an hour, also while a ban or a closed crawl kept it out.

**Fix.** The pause is at most 45 s. Beyond 225 candidates it grows with their number, so that together they get five tries a second.

**Cost.** One request every 45 s, for a week, to a host that stays down.

**Test.** `TestOneOfFewCandidatesIsTriedEveryMinute` fails without the fix.
