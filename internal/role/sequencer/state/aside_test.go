package state

import (
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
)

func TestWhatIsSetAsideReachesTheHostsNextReader(t *testing.T) {
	r := newRig(t)
	host, _ := r.Host(hostNames[hostA])
	note := func(assignment uint32, aside model.SetAside) {
		r.batches++
		change := model.AsideChange{Host: hostA, Assignment: assignment, SetAside: aside}
		r.must(Command{Batch: &model.Batch{Node: node, Session: r.session, Number: r.batches, SetAside: []model.AsideChange{change}}})
	}
	given := func() (all []model.SetAside) {
		snapshot, err := r.Snapshot()
		require.NoError(t, err)
		var data bytes.Buffer
		_, err = snapshot.WriteTo(&data)
		require.NoError(t, err)
		require.NoError(t, snapshot.Close())
		require.NoError(t, r.Restore(&data))
		reply, err := r.Assignments(&control.AssignmentsRequest{Node: node, Session: r.session})
		require.NoError(t, err)
		for _, h := range reply.Hosts {
			all = append(all, h.SetAside...)
		}
		return all
	}
	ofAlice, ofBob := model.SetAside{DID: alice, From: 3, Through: 9, Rev: 4, BadKey: key1}, model.SetAside{DID: bob, Epoch: 1, From: 5, Through: 5, Foreign: true}
	note(host.Assignment, ofAlice)
	note(host.Assignment, ofBob)
	note(host.Assignment-1, model.SetAside{DID: bob})
	require.Equal(t, []model.SetAside{ofAlice, ofBob}, given())

	note(host.Assignment, model.SetAside{DID: bob})
	r.must(Command{Tick: &Tick{Elapsed: model.ReplayWindow - time.Hour, Retention: time.Hour}})
	require.Equal(t, []model.SetAside{ofAlice}, given())
	r.must(Command{Tick: &Tick{Elapsed: 2 * time.Hour, Retention: time.Hour}})
	require.Empty(t, given())
}
