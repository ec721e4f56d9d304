package state

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/atproto/tid"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/test/testkit"
)

const ownPause = `alice own status "deactivated"`

func ownSync(rev tid.TID) string { return fmt.Sprint("alice own sync ", uint64(rev)) }

// pauseForGood has a check find the account inactive.
func (r *rig) pauseForGood() {
	paused := model.Status{Inactive: true, Reason: "deactivated"}
	r.conclude(model.Finding{Kind: model.StatusDiffers, Basis: r.get(alice).Basis(), Status: paused})
}

// check is one at a host whose head is a rev, with the resync that follows if that leaves a gap.
func (r *rig) check(rev tid.TID) {
	r.conclude(model.Finding{Kind: model.Named, Basis: r.get(alice).Basis(), Head: head(rev)})
	if r.get(alice).Head.Rev < rev {
		r.resync(r.get(alice), rev)
	}
}

// afterEachSign gives the dates that a commit can bear, with and without an activation before it.
func afterEachSign(t *testing.T, test func(*testing.T, *rig, tid.TID)) {
	dates := map[string]tid.TID{"dated before the move": minute(1), "just after": minute(61), "an hour after": minute(120)}
	for name, date := range dates {
		for _, activated := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s, activated: %v", name, activated), func(t *testing.T) {
				eachArrival(t, func(t *testing.T, r *rig) {
					r.now = minute(130).Time()
					if activated {
						r.submit(r.statusAt("", minute(60)))
						r.feed()
					}
					test(t, r, date)
				})
			})
		}
	}
}

func TestNoDateOrActivationVouchesForAStray(t *testing.T) {
	afterEachSign(t, func(_ *testing.T, r *rig, date tid.TID) {
		valid := r.commit(alice, minute(0), minute(125))
		r.submit(r.commit(alice, minute(0), date))
		r.expect()
		valid.HostSeq = r.hostSeq + 1
		r.submit(valid)
		r.check(minute(125))
		r.expect(label(valid))
	})
}

// A valid commit and a stray give the relay the same frames and answers in each of these, even if the export has its records.
func TestASyncStandsInForACommitToWhichNoHeadLeadsBack(t *testing.T) {
	for name, then := range map[string]func(r *rig, doubted model.Claim) (want []string){
		"a gap": func(r *rig, _ model.Claim) []string {
			next, last := r.commit(alice, minute(123), minute(124)), r.commit(alice, minute(124), minute(125))
			r.submit(next, last)
			return []string{label(next) + " as sync", label(last)}
		},
		"a #sync": func(r *rig, _ model.Claim) []string {
			sync := r.sync(alice, minute(125))
			r.submit(sync)
			return []string{label(sync)}
		},
		"a #sync of the same tree": func(r *rig, doubted model.Claim) []string {
			sync := r.sync(alice, minute(125))
			sync.Head.Root = doubted.Head.Root
			r.submit(sync)
			return []string{label(sync)}
		},
		"an import": func(*rig, model.Claim) []string { return []string{ownSync(minute(125))} },
	} {
		t.Run(name, func(t *testing.T) {
			afterEachSign(t, func(t *testing.T, r *rig, date tid.TID) {
				doubted := r.commit(alice, minute(0), date)
				r.submit(doubted)
				want := then(r, doubted)
				r.check(minute(125))
				r.expect(want...)
				require.Equal(t, minute(125), r.get(alice).Head.Rev)
				require.Zero(t, r.get(alice).Parked)
			})
		})
	}
}

func TestACommitInDoubtWaitsBehindAPauseForTheNextHead(t *testing.T) {
	threeQuickMoves := func(t *testing.T, test func(*testing.T, *rig, tid.TID)) {
		r := newEmptyRigAt(t, model.NewestVersion)
		r.beginAtB()
		for i, host := range []model.HostID{hostA, hostB, hostA} {
			r.hearOfMove(host, key1, 58+i)
		}
		r.tickFor(minute(1).Time().Sub(start))
		r.submit(r.statusAt("", minute(60)))
		r.feed()
		test(t, r, minute(61))
	}
	for name, arrive := range map[string]func(*testing.T, func(*testing.T, *rig, tid.TID)){"": afterEachSign, "three moves": threeQuickMoves} {
		for _, valid := range []bool{true, false} {
			t.Run(fmt.Sprint(name, " valid: ", valid), func(t *testing.T) {
				arrive(t, func(_ *testing.T, r *rig, date tid.TID) {
					doubted := r.commit(alice, minute(0), date)
					r.submit(doubted, r.statusAt("deactivated", minute(121)), r.statusAt("", minute(122)), r.sync(alice, date))
					r.submit(r.statusAt("deactivated", minute(123)))
					r.pauseForGood()
					r.expect(`alice status ""`, ownPause)
					r.submit(r.statusAt("", minute(124)))
					if valid {
						r.check(date)
						r.expect(`alice status ""`, label(doubted))
					} else {
						r.check(minute(125))
						r.expect(`alice status ""`, ownSync(minute(125)))
					}
				})
			})
		}
	}
}

func TestACommitInDoubtAtAFurtherChangeWaitsForThePresentHostsHead(t *testing.T) {
	for _, to := range []model.HostID{hostA, hostB} {
		for _, answer := range []string{"at it", "beyond it", "beside it", "none"} {
			t.Run(fmt.Sprintf("to host %d, whose head is %s", to, answer), func(t *testing.T) {
				eachArrival(t, func(t *testing.T, r *rig) {
					doubted := r.commit(alice, minute(0), minute(61))
					r.submit(doubted)
					r.resolve(alice, to, key2)
					post := func(since tid.TID) model.Claim {
						next := from(to, r.commit(alice, since, minute(62)))
						next.Key = key2
						r.submit(next)
						r.expect()
						r.check(minute(62))
						return next
					}
					switch answer {
					case "at it":
						r.named(r.get(alice), minute(61))
						r.expect(label(doubted), "alice own identity")
					case "beyond it":
						r.expect(label(doubted), "alice own identity", label(post(minute(61))))
					case "beside it":
						r.expect("alice own identity", label(post(minute(0))))
					default:
						r.tickFor(2 * time.Minute)
						r.expect("alice own identity")
					}
				})
			})
		}
	}
}

// The former host's last commit was on its way at the move, so only that commit joins the present head to the one in doubt.
func TestAHeadLeadsBackThroughACommitThatTheMoveHasCutOff(t *testing.T) {
	for name, c := range map[string]struct {
		cutOffSince, nextSince int
		led                    bool
	}{
		"it builds on the one in doubt": {cutOffSince: 61, nextSince: 62, led: true},
		"it passes that one over":       {cutOffSince: 0, nextSince: 62},
		"the head does not build on it": {cutOffSince: 61, nextSince: 63},
	} {
		t.Run(name, func(t *testing.T) {
			eachArrival(t, func(t *testing.T, r *rig) {
				doubted := r.commit(alice, minute(0), minute(61))
				r.submit(doubted)
				r.resolve(alice, hostB, key2)
				cutOff, next := r.commit(alice, minute(c.cutOffSince), minute(62)), from(hostB, r.commit(alice, minute(c.nextSince), minute(64)))
				next.Key = key2
				r.submit(cutOff, next)
				r.expect()
				r.check(minute(64))
				if c.led {
					r.expect(label(doubted), "alice own identity", label(next)+" as sync")
				} else {
					r.expect("alice own identity", label(next)+" as sync")
				}
				require.Zero(t, r.get(alice).Parked)
			})
		})
	}
}

func TestTheDoubtEndsWithASecondHeadThatTheStreamHasBrought(t *testing.T) {
	afterEachSign(t, func(t *testing.T, r *rig, date tid.TID) {
		var commits []model.Claim
		write := func() {
			since := minute(0)
			if n := len(commits); n > 0 {
				since = commits[n-1].Head.Rev
			}
			commits = append(commits, r.commit(alice, since, max(date, since+1)))
			r.submit(commits[len(commits)-1])
		}
		for i := range 2 {
			write()
			basis := r.get(alice)
			write()
			r.conclude(model.Finding{Kind: model.Named, Basis: basis.Basis(), Head: commits[2*i].Head})
			if i == 0 {
				r.expect(label(commits[0]))
			}
		}
		write()
		r.expect(label(commits[1]), label(commits[2]), label(commits[3]), label(commits[4]))
		require.False(t, r.get(alice).Returned)
	})
}

func TestASecondHeadLetsOutNoStrayThatAFastClockHasDatedAboveIt(t *testing.T) {
	eachArrival(t, func(t *testing.T, r *rig) {
		first := r.commit(alice, minute(0), minute(1))
		r.submit(first)
		r.check(minute(1))
		basis := r.get(alice)
		stray, second := r.commit(alice, minute(1), minute(64)), r.commit(alice, minute(1), minute(61))
		r.submit(stray, second)
		r.conclude(model.Finding{Kind: model.Named, Basis: basis.Basis(), Head: second.Head})
		r.expect(label(first), label(second))
		require.Zero(t, r.get(alice).Parked)
	})
}

func TestAStrayThatANewStreamRepeatsStaysOutAfterTheDoubtHasEnded(t *testing.T) {
	eachArrival(t, func(t *testing.T, r *rig) {
		stray := r.commit(alice, minute(0), minute(64))
		r.submit(stray, r.commit(alice, minute(0), minute(61)))
		r.check(minute(61))
		r.submit(r.commit(alice, minute(61), minute(62)))
		r.check(minute(62))
		require.False(t, r.get(alice).Returned)
		r.feed()
		stray.Epoch++
		r.submit(r.statusAt("deleted", minute(61)), stray)
		r.resolve(alice, hostA, key2)
		r.expect()
	})
}

// The strays create a record and delete it, and so end at the tree on which the valid commit builds.
func TestATreeIsNoLinkIfSeveralCommitsHaveIt(t *testing.T) {
	eachArrival(t, func(_ *testing.T, r *rig) {
		like, unlike := r.commit(alice, minute(0), minute(1)), r.commit(alice, minute(1), minute(2))
		valid := r.commit(alice, minute(0), minute(61))
		unlike.Head.Root, valid.Since = valid.PrevData, 0
		r.submit(like, unlike, valid)
		r.check(minute(61))
		r.expect(label(valid) + " as sync")
	})
}

func TestAHeadVouchesForNoOtherCommitOfItsRev(t *testing.T) {
	eachArrival(t, func(_ *testing.T, r *rig) {
		stray := r.commit(alice, minute(0), minute(1))
		stray.Head.Commit = head(minute(2)).Commit
		r.submit(stray)
		r.check(minute(1))
		r.expect(ownSync(minute(1)))
	})
}

func TestNoCommitIsDroppedBeforeAGapThatTheStreamCloses(t *testing.T) {
	eachArrival(t, func(_ *testing.T, r *rig) {
		first, third := r.commit(alice, minute(0), minute(61)), r.commit(alice, minute(62), minute(63))
		r.submit(first, third)
		r.named(r.get(alice), minute(63))
		second := r.commit(alice, minute(61), minute(62))
		r.submit(second)
		r.named(r.get(alice), minute(63))
		r.expect(label(first), label(second), label(third))
	})
}

func TestALaterBreakCostsNoCommitToWhichAHeadHasLed(t *testing.T) {
	eachArrival(t, func(_ *testing.T, r *rig) {
		led := r.commit(alice, minute(62), minute(63))
		r.submit(r.commit(alice, minute(0), minute(1)), led)
		r.named(r.get(alice), minute(63))
		last := r.commit(alice, minute(64), minute(65))
		r.submit(r.commit(alice, minute(1), minute(2)), last)
		r.check(minute(65))
		r.expect(label(led)+" as sync", label(last)+" as sync")
	})
}

func lookedUpWithNoLog(t *testing.T) *rig {
	r := newEmptyRigAt(t, model.NewestVersion)
	r.now = minute(10).Time()
	change := IdentityChange{DID: alice, Identity: model.Identity{Host: hostNames[hostA], Key: key1}, Create: true}
	r.must(Command{Identities: &Identities{Changes: []IdentityChange{change}, Unlogged: true}})
	return r
}

func TestAPauseOvertakesNoTimelyCommitOfAnAccountWithNoLog(t *testing.T) {
	for dated, timely := range map[int]bool{5: false, 11: true, 14: false} {
		r := lookedUpWithNoLog(t)
		r.submit(r.commit(alice, minute(0), minute(1)))
		r.check(minute(1))
		r.feed()
		r.now = minute(12).Time()
		second, pause := r.commit(alice, minute(1), minute(dated)), r.statusAt("deactivated", minute(dated))
		if r.submit(second, pause); timely {
			r.expect(label(second), label(pause))
		} else {
			r.expect(label(pause))
		}
	}
}

func TestAnAccountWithNoLogNeedsNoHeadAWeekAfterItsLookup(t *testing.T) {
	r := lookedUpWithNoLog(t)
	r.now = minute(weekEnds).Time()
	commit := r.commit(alice, 0, minute(weekEnds))
	r.submit(commit)
	r.expect(label(commit))
}

// The account has left and come back before its first lookup, and its host's stream is late.
func TestAStrayStaysOutThoughNothingRecordsTheAbsence(t *testing.T) {
	for name, c := range map[string]struct {
		dated           int // the lookup is of minute 10, and the stray is read at minute 12
		noHead, noCalls bool
		followed, open  bool
	}{
		"by a right clock":                             {dated: 5},
		"by a fast clock":                              {dated: 14},
		"by one that is no faster than it is late":     {dated: 11, open: true},
		"at a host that names no head for two minutes": {dated: 5, noHead: true, open: true},
		"at a host that has never named one":           {dated: 5, noHead: true, noCalls: true, open: true},
		"by a fast clock, with a sync behind it":       {dated: 11, followed: true, open: true},
	} {
		t.Run(name, func(t *testing.T) {
			r := lookedUpWithNoLog(t)
			valid := r.commit(alice, minute(0), minute(1))
			r.submit(valid)
			r.expect()
			if c.noCalls {
				r.named(r.get(alice), minute(1))
			} else {
				r.check(minute(1))
			}
			r.now = minute(12).Time()
			stray := r.commit(alice, minute(1), minute(c.dated))
			r.submit(stray)
			if c.followed {
				r.submit(r.sync(alice, minute(12)))
			}
			if c.noHead {
				r.conclude(model.Finding{Kind: model.Resynced, Basis: r.get(alice).Basis(), Head: model.Head{Rev: stray.Head.Rev}})
			}
			if feed := r.feed(); c.open {
				testkit.OpenBug(t, "unrecorded move", unless(len(feed) == 1, feed))
			} else {
				require.Equal(t, []string{label(valid)}, feed)
			}
		})
	}
}

// Each step is taken at version 7 up to the upgrade.
func TestAnUpgradeInTheMiddleOfAMoveLetsNoStrayOutAndLosesNoConfirmedCommit(t *testing.T) {
	for _, returns := range []bool{false, true} {
		for upgradeAt := range 6 {
			t.Run(fmt.Sprint("returns: ", returns, ", before step ", upgradeAt), func(t *testing.T) {
				r := newEmptyRigAt(t, model.Version7)
				if returns {
					r.resolve(alice, hostA, key1)
				}
				r.beginAtB()
				r.check(minute(0))
				r.hearOfMove(hostA, key1, 60)
				r.tickFor(minute(1).Time().Sub(start))
				r.feed()
				stray, next := r.commit(alice, minute(0), minute(59)), r.commit(alice, minute(61), minute(62))
				last := r.commit(alice, minute(62), minute(63))
				for i, step := range []func(){
					func() { r.submit(stray) },
					func() { r.submit(next) },
					func() { r.named(r.get(alice), minute(62)) },
					func() { r.resync(r.get(alice), minute(62)) },
					func() { r.submit(last); r.check(minute(63)) },
				} {
					if i == upgradeAt {
						r.must(Command{Upgrade: model.Version8})
					}
					step()
				}
				r.expect(label(next)+" as sync", label(last))
			})
		}
	}
}

// One page of the directory has the round trip and the tombstone.
func TestAnUndoneTombstoneHidesNoRoundTrip(t *testing.T) {
	r := newRig(t)
	r.submit(r.commit(alice, 0, minute(0)))
	stray := r.commit(alice, minute(0), minute(1))
	r.must(Command{Identities: &Identities{Changes: []IdentityChange{{DID: alice, FromFeed: true}}, WasAway: []int{0}}})
	r.resolve(alice, hostA, key1)
	r.submit(stray, r.statusAt("deactivated", minute(2)))
	require.Equal(t, []string{`alice own status "deleted"`, `alice own status ""`}, r.feed()[1:])
}
