package state

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/atproto/tid"
	"driftwood.example/driftwood/internal/atproto/verify"
	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
)

func (r *rig) landmarks() model.Landmarks {
	require.NoError(r.t, r.ledger.Flush())
	require.NoError(r.t, r.hosts.Load())
	h, _ := r.Host(hostNames[hostA])
	return h.Landmarks
}

func TestACursorThatIsSetBackKeepsItsCommit(t *testing.T) {
	for _, version := range []model.ClusterVersion{model.Version6, model.Version7} {
		r := newRigAt(t, version)
		first, parked := r.commit(alice, 0, 1), r.commit(alice, 2, 3)
		r.stream(first, parked)
		r.restart()
		r.must(Command{Tick: &Tick{Elapsed: 10 * time.Second, Retention: time.Hour}})
		r.resync(r.get(alice), 3)
		require.Equal(t, first.HostSeq, r.cursor())
		if version == model.Version6 {
			require.Zero(t, r.landmarks())
		} else {
			require.Equal(t, model.Landmark{Seq: parked.HostSeq, Rev: 3}, r.landmarks().Next)
		}
	}
}

func TestNoCommitUpToTheCursorIsNewerThanItsDate(t *testing.T) {
	r := newRig(t)
	made := start.Add(-time.Hour).UnixMicro()
	r.stream(r.commit(alice, 0, tid.TID(made<<10)))
	require.Equal(t, made, r.landmarks().Newest)
	r.must(Command{Drop: &control.Drop{Host: hostNames[hostA], Through: 50}})
	require.Equal(t, start.Add(verify.MaxRevAhead).UnixMicro(), r.landmarks().Newest, "a dropped backlog must not look like a new stream")
}

func TestAFirstDateCoversWhatTheCursorPassedBeforeTheUpgrade(t *testing.T) {
	r := newRigAt(t, model.Version6)
	r.stream(r.commit(bob, 0, 1))
	r.must(Command{Upgrade: model.Version7})
	r.stream(r.sync(alice, tid.TID(start.Add(-time.Hour).UnixMicro()<<10)))
	require.Equal(t, start.Add(verify.MaxRevAhead).UnixMicro(), r.landmarks().Newest)
}
