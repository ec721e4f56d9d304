package state

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/cluster/model"
)

// eachFreshArrival adds three quick moves to eachArrival.
func eachFreshArrival(t *testing.T, test func(*testing.T, *rig)) {
	eachArrival(t, test)
	t.Run("three quick moves", func(t *testing.T) {
		r := newEmptyRigAt(t, model.NewestVersion)
		r.beginAtB()
		for _, host := range []model.HostID{hostA, hostB, hostA} {
			r.hearOfMove(host, key1, 60)
		}
		r.submit(r.statusAt("", minute(60)))
		r.feed()
		test(t, r)
	})
}

// withoutIdentity leaves out the move's own event.
func (r *rig) withoutIdentity() []string {
	return slices.DeleteFunc(r.feed(), func(event string) bool { return event == "alice own identity" })
}

// A pause from the account's absence, by a fast clock and on a late stream, has the same events and the same answers.
func TestAPauseJustAfterAMoveIsNotToldIfItHasEnded(t *testing.T) {
	eachFreshArrival(t, func(t *testing.T, r *rig) {
		next := r.commit(alice, minute(0), minute(63))
		r.submit(r.statusAt("deactivated", minute(61)), r.statusAt("", minute(62)))
		r.tickFor(2 * model.SettlingIn)
		r.submit(next)
		r.named(r.get(alice), minute(63))
		require.Equal(t, []string{`alice status ""`, label(next)}, r.withoutIdentity())
		require.Equal(t, model.Status{}, new(r.get(alice)).Status())
	})
}

func TestAPauseJustAfterAMoveIsToldOnceItsHostConfirmsIt(t *testing.T) {
	eachFreshArrival(t, func(t *testing.T, r *rig) {
		pause := r.statusAt("deactivated", minute(61))
		r.submit(pause)
		require.Empty(t, r.withoutIdentity())
		r.conclude(model.Finding{Kind: model.StatusDiffers, Basis: r.get(alice).Basis(), Status: pause.Status})
		require.Equal(t, []string{`alice own status "deactivated"`}, r.withoutIdentity())
	})
}

func TestAShortPauseIsToldOnceTheStreamHasPassedTheMove(t *testing.T) {
	eachFreshArrival(t, func(t *testing.T, r *rig) {
		for _, commit := range [][2]int{{0, 61}, {61, 62}} {
			r.submit(r.commit(alice, minute(commit[0]), minute(commit[1])))
			r.named(r.get(alice), minute(commit[1]))
		}
		r.feed()
		r.submit(r.statusAt("deactivated", minute(63)), r.statusAt("", minute(64)))
		r.expect(`alice status "deactivated"`, `alice status ""`)
	})
}

func TestEachWithheldStatusHasItsOwnTwoMinutes(t *testing.T) {
	eachFreshArrival(t, func(t *testing.T, r *rig) {
		r.submit(r.statusAt("deactivated", minute(61)), r.statusAt("", minute(62)))
		r.tickFor(110 * time.Second)
		r.submit(r.statusAt("deleted", minute(63)))
		r.feed()
		r.tickFor(110 * time.Second)
		r.expect()
		r.tickFor(10 * time.Second)
		r.expect(`alice own status ""`)
		require.Equal(t, model.Absent, r.get(alice).HostStatus)
	})
}
