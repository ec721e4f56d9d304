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

func TestMarksAreStoredFromVersion8(t *testing.T) {
	oldest := model.Mark{Seq: 7, Digest: 70}
	for _, version := range []model.ClusterVersion{model.Version7, model.Version8} {
		r := newRigAt(t, version)
		drop := &control.Drop{Host: hostNames[hostA], Through: 50, Digest: 500}
		want := model.Marks{}
		if version == model.Version8 {
			drop.Oldest = oldest
			want.Earlier = [2]model.Mark{{Seq: 60, Digest: 600}, {Seq: 70, Digest: 700}}
			want.Floor = model.Floor{Recorded: true, End: model.Mark{Seq: 50, Digest: 500}, Oldest: oldest}
		}
		r.must(Command{Drop: drop})
		for _, seq := range []int64{60, 70, 80, 80} {
			r.hosts.Advance(r.hosts.ByID(hostA), model.StreamPosition{Epoch: 1, Cursor: seq, Digest: uint64(10 * seq)})
		}
		r.must(Command{Tick: &Tick{Retention: time.Hour}})
		require.Equal(t, want, r.landmarks().Marks)
	}
}

func TestABacklogThatWasDroppedBeforeVersion8EndsAtTheCursor(t *testing.T) {
	r := newRigAt(t, model.Version7)
	r.must(Command{Drop: &control.Drop{Host: hostNames[hostA], Through: 50}})
	at := model.StreamPosition{Epoch: 1, Cursor: 60, Digest: 600}
	r.hosts.Advance(r.hosts.ByID(hostA), at)
	r.must(Command{Upgrade: model.Version8})
	require.Equal(t, model.Floor{Recorded: true, End: at.Mark()}, r.landmarks().Marks.Floor)
	undropped, _ := r.Host(hostNames[hostB])
	require.Zero(t, undropped.Landmarks.Marks)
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
