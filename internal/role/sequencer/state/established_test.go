package state

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
)

func TestAnOldAccountThatMovesInIsNotHeldThoughItWasNeverRead(t *testing.T) {
	lookUp := func(r *rig, host model.HostID, old bool, past *model.Past) {
		change := IdentityChange{DID: alice, Identity: model.Identity{Host: hostNames[host], Key: key1}, Create: true}
		r.must(Command{Identities: &Identities{Changes: []IdentityChange{change}, Past: past, Established: old}})
	}
	moved := &model.Past{Hosts: model.Trail{}.With(hostNames[hostB])}
	for name, c := range map[string]struct {
		come func(*rig)
		held bool
	}{
		"looked up after its move":   {come: func(r *rig) { lookUp(r, hostA, true, moved) }},
		"looked up before it":        {come: func(r *rig) { lookUp(r, hostB, true, nil) }},
		"looked up new, long before": {come: func(r *rig) { lookUp(r, hostB, false, nil); r.now = start.Add(25 * time.Hour) }},
		"a new one that has moved":   {come: func(r *rig) { lookUp(r, hostA, false, moved) }, held: true},
		"an old one that never has":  {come: func(r *rig) { lookUp(r, hostA, true, nil) }, held: true},
	} {
		t.Run(name, func(t *testing.T) {
			r := newEmptyRigAt(t, model.NewestVersion)
			r.resolve(bob, hostA, key1)
			r.submit(r.commit(bob, 0, 1))
			r.limit(control.LimitHost, hostNames[hostA], 1)
			c.come(r)
			r.resolve(alice, hostA, key1)
			r.submit(r.status(alice, ""))
			require.Equal(t, c.held, r.get(alice).Held)
		})
	}
}
