package state

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/atproto/tid"
	"driftwood.example/driftwood/internal/cluster/model"
)

const threeDays = 72 * time.Hour

// parkInOwnExtent leaves alice's commit at a rev in a sealed extent that nothing else needs.
func (r *rig) parkInOwnExtent(rev tid.TID) model.ExtentID {
	r.nextExtent()
	id := r.extent
	r.submit(r.commit(alice, rev-1, rev))
	r.nextExtent()
	r.submit()
	return id
}

func TestParkedCommitsKeepAnExtentForAnHourUnlessItsRoomIsWanted(t *testing.T) {
	r := newRig(t)
	r.submit(r.commit(alice, 0, 1))
	older, newer := r.parkInOwnExtent(3), r.parkInOwnExtent(4)
	after := func(elapsed time.Duration, wanted ...model.ExtentID) []any {
		r.must(Command{Tick: &Tick{Elapsed: elapsed, Retention: threeDays}})
		extents := r.Overstayed(wanted)
		revs, err := r.ParkedIn(extents)
		require.NoError(t, err)
		return []any{extents, revs[alice]}
	}
	nothing := []any{[]model.ExtentID(nil), tid.TID(0)}
	require.Equal(t, nothing, after(parkGrace-1, older))
	require.Equal(t, []any{[]model.ExtentID{older}, tid.TID(3)}, after(1, 1, older))
	require.Equal(t, nothing, after(parkTime-parkGrace-1))
	require.Equal(t, []any{[]model.ExtentID{older, newer}, tid.TID(4)}, after(1))
}

func TestACommitThatIsLetGoLeavesItsAccountMarkedAndNoRow(t *testing.T) {
	r := newRig(t)
	r.submit(r.commit(alice, 0, 1))
	older, newer := r.parkInOwnExtent(3), r.parkInOwnExtent(4)
	_, parked := r.Unsettled()
	require.Equal(t, []model.ExtentID{newer, older}, []model.ExtentID{parked[0].ID, parked[1].ID})

	r.must(Command{Tick: &Tick{Retention: threeDays, LetGo: []model.ExtentID{1, older}}})
	require.Equal(t, []model.ExtentID{1, newer, r.extent}, r.extentIDs(), "the window needs the first")
	r.submit(r.commit(alice, 4, 5))
	require.EqualValues(t, 2, r.get(alice).Parked)

	r.submit(r.commit(alice, 1, 2))
	r.expect("alice 0>1", "alice 1>2")
	require.Equal(t, []string{alice}, r.markedOn(hostA))
	r.resync(r.get(alice), 3)
	r.expect() // its host is read again first, and does not bring the commit
	r.resync(r.get(alice), 3)
	r.expect("alice own sync 3", "alice 3>4", "alice 4>5")
}

func TestAnIdleExtentIsSealedAndItsWriterGoesOnInTheSpare(t *testing.T) {
	r := newRig(t)
	r.submit(r.commit(alice, 0, 1))
	r.nextExtent()
	open := func() []model.ExtentID { return r.members.InSession(node, r.session).Open }
	r.must(Command{Tick: &Tick{Elapsed: time.Second, SealIdle: true}})
	require.Equal(t, []model.ExtentID{1, 2}, open())
	r.must(Command{Tick: &Tick{Elapsed: time.Second, SealIdle: true, Trim: 1}})
	require.Equal(t, []model.ExtentID{2}, r.extentIDs())

	r.nextExtent()
	r.nextExtent()
	r.must(Command{Tick: &Tick{Elapsed: time.Minute, SealIdle: true}})
	require.Equal(t, []model.ExtentID{3, 4}, open(), "a failed write may have left bytes in the one before")
	require.Empty(t, r.submit(r.commit(alice, 1, 2)))
}
