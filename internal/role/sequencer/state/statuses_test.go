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
	r.must(Command{Conclude: &model.Finding{Kind: kind, Basis: r.get(alice), Status: status}})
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
		"its host never answers": {func(r *rig) { r.tickFor(3 * time.Minute) }, []string{ownActive}},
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

func TestASecondRestoreWaitsForTheHostAfresh(t *testing.T) {
	r := newRig(t)
	r.submit(r.commit(alice, 0, 1))
	r.takeDownAndRestore(alice)
	r.tickFor(110 * time.Second)
	r.takeDownAndRestore(alice)
	r.tickFor(time.Minute)
	r.expect()
	r.tickFor(time.Minute)
	r.expect(ownActive)
}

func TestARestoreWaitsForAHostThatAnswersSlowly(t *testing.T) {
	r := newRig(t)
	r.submit(r.commit(alice, 0, 1), r.commit(bob, 0, 1))
	r.takeDownAndRestore(alice, bob)
	r.find(model.InStep, model.Status{})
	r.expect(ownActive)
	r.tickFor(9 * time.Minute)
	r.expect()
	r.tickFor(time.Minute)
	r.expect(`bob own status ""`)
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
	r.must(Command{Conclude: &model.Finding{Kind: model.HostRewound, Basis: basis}})
	r.expect(ownDesynchronized)
	require.NotZero(t, r.get(alice).Mark)
}
