package state

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
)

const ownActive, ownDesynchronized = `alice own status ""`, `alice own status "desynchronized"`

func (r *rig) find(kind model.FindingKind, status model.Status) {
	r.must(Command{Suspect: &control.Suspicion{Host: hostA, DIDs: []string{alice}}})
	r.must(Command{Finding: &model.Finding{Kind: kind, Basis: r.get(alice).Basis(), Status: status}})
}

func TestConsumersAreToldThatAHostHasGoneBack(t *testing.T) {
	r := newRig(t)
	r.submit(r.commit(alice, 0, 1), r.commit(alice, 1, 2))
	r.feed()
	for range 2 {
		r.find(model.HostRewound, model.Status{})
	}
	r.expect(ownDesynchronized)

	active := r.status(alice, "")
	r.submit(active)
	r.expect(label(active), ownDesynchronized)

	r.find(model.InStep, model.Status{})
	r.expect(ownActive)
}

func TestARestoreCallsNoAccountActiveBeforeItsHostIsAsked(t *testing.T) {
	for name, c := range map[string]struct {
		then func(*rig)
		want []string
	}{
		"it was deleted":         {func(r *rig) { r.find(model.StatusDiffers, model.Deleted) }, []string{`alice own status "deleted"`}},
		"it is active":           {func(r *rig) { r.find(model.InStep, model.Status{}) }, []string{ownActive}},
		"it writes":              {func(r *rig) { r.submit(r.commit(alice, 1, 2)) }, []string{ownActive, "alice 1>2"}},
		"the operator names it":  {func(r *rig) { r.moderate(control.TakeDownAccount, alice, true) }, []string{ownActive}},
		"its host never answers": {func(r *rig) { r.tickFor(30 * time.Minute) }, nil},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			r.submit(r.commit(alice, 0, 1))
			r.must(Command{TakeDown: &HostTakedown{DIDs: []string{alice}, Host: hostNames[hostA]}})
			r.feed()
			r.must(Command{TakeDown: &HostTakedown{DIDs: []string{alice}, Host: hostNames[hostA], Undo: true}})
			r.tickFor(time.Minute)
			r.expect()
			c.then(r)
			r.expect(c.want...)
			r.tickFor(3 * time.Minute)
			r.expect()
		})
	}
}

func (r *rig) takeDownAndRestore(dids ...string) {
	r.must(Command{TakeDown: &HostTakedown{DIDs: dids, Host: hostNames[hostA]}})
	r.feed()
	r.must(Command{TakeDown: &HostTakedown{DIDs: dids, Host: hostNames[hostA], Undo: true}})
}

func TestARestoredAccountIsShownAsItWasToldUntilItsHostAnswers(t *testing.T) {
	r := newRig(t)
	r.submit(r.commit(alice, 0, 1), r.commit(bob, 0, 1))
	r.takeDownAndRestore(alice, bob)
	r.find(model.StatusDiffers, model.Status{})
	r.tickFor(30 * time.Minute)
	r.expect(ownActive)
	require.Zero(t, new(r.get(alice)).Status())
	require.Equal(t, "takendown", new(r.get(bob)).Status().Reason)
}

func TestConsumersAreToldOfAStalledStreamAndLoseNothing(t *testing.T) {
	r := newRig(t)
	r.submit(r.commit(alice, 0, 1))
	r.must(Command{Finding: &model.Finding{Kind: model.Stalled, Basis: r.get(alice).Basis(), Head: head(3)}})
	require.Equal(t, []string{alice}, r.markedOn(hostA))
	r.submit(r.commit(alice, 1, 2))
	r.submit(r.commit(alice, 2, 3))
	r.expect("alice 0>1", ownDesynchronized, "alice 1>2", "alice 2>3", ownActive)
}

func TestAListedStatusIsFirmOnceItHasStoodWithNoEventBetween(t *testing.T) {
	r, takenDown := newRig(t), model.Status{Inactive: true, Reason: "takendown"}
	firmAt := func(after time.Duration, status model.Status) bool {
		r.now = start.Add(after)
		r.must(Command{Suspect: &control.Suspicion{Host: hostA, DIDs: []string{alice}, Listed: []model.Listed{{Status: status}}}})
		return r.get(alice).Hint.Firm
	}
	r.submit(r.commit(alice, 0, 1))
	require.False(t, firmAt(0, takenDown))
	require.False(t, firmAt(model.ListStands/2, takenDown))
	r.submit(r.commit(alice, 1, 2))
	require.False(t, firmAt(model.ListStands, takenDown))
	require.True(t, firmAt(2*model.ListStands, takenDown))
	require.False(t, firmAt(3*model.ListStands, model.Status{}))
}

func TestALaterCauseDoesNotEndTheGraceAfterAMove(t *testing.T) {
	r := newRig(t)
	r.submit(r.commit(alice, 0, 1))
	r.resolve(alice, hostB, key1)
	r.submit(from(hostB, r.claim(model.ClaimRefusal, alice)))
	require.WithinDuration(t, start, r.get(alice).Settling, 0)
	r.submit(from(hostB, r.status(alice, "")))
	require.Zero(t, r.get(alice).Settling)
}

func (r *rig) tickFor(d time.Duration) {
	r.must(Command{Tick: &Tick{Elapsed: d, Retention: time.Hour}})
}

func TestANewMarkDoesNotHideThatAHostHasGoneBack(t *testing.T) {
	r := newRig(t)
	r.submit(r.commit(alice, 0, 1), r.commit(alice, 1, 2))
	r.feed()
	suspect := Command{Suspect: &control.Suspicion{Host: hostA, DIDs: []string{alice}}}
	r.must(suspect)
	basis := r.get(alice)
	r.must(suspect)
	r.must(Command{Finding: &model.Finding{Kind: model.HostRewound, Basis: basis.Basis()}})
	r.expect(ownDesynchronized)
	require.NotZero(t, r.get(alice).Mark)
}

func TestADeactivationThatIsOlderThanTheHeadIsChecked(t *testing.T) {
	for at, checked := range map[int]bool{1: true, 3: false} {
		r := newRig(t)
		commit, pause := r.commit(alice, 0, minute(2)), r.status(alice, "deactivated")
		pause.Time = minute(at).Time().UnixMicro()
		r.submit(commit, pause)
		require.Equal(t, checked, r.get(alice).Mark != 0)
	}
}
