package stream

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/atproto/event"
	"driftwood.example/driftwood/internal/atproto/tid"
	"driftwood.example/driftwood/internal/cluster/model"
)

func TestAGlanceHoldsItsCommitsAgainstTheirAccounts(t *testing.T) {
	const host, epoch, cursor = 7, 2, 10
	made := start.Add(time.Minute)
	rev := tid.TID(made.UnixMicro()) << 10
	parentAt := func(host model.HostID, epoch uint32, seq int64) model.Account {
		return model.Account{Head: model.Head{Rev: rev - 1}, Relayed: model.Relayed{Host: host, Epoch: epoch, Seq: seq, Rev: rev - 1}}
	}
	for name, c := range map[string]struct {
		account              model.Account
		passed               time.Time
		reachesCursor, isNew bool
	}{
		"its parent came later":         {account: parentAt(host, epoch, 9), isNew: true},
		"its parent came earlier":       {account: parentAt(host, epoch, 2)},
		"its parent was another epoch":  {account: parentAt(host, epoch-1, 9)},
		"its parent was another host's": {account: parentAt(host+1, epoch, 9)},
		"made after our reading":        {passed: start, isNew: true},
		"made before our reading":       {passed: made.Add(time.Second)},
		"a fast clock in a long stream": {passed: start, reachesCursor: true},
		"a fast clock, relayed":         {passed: start, account: model.Account{Head: model.Head{Rev: rev}}},
		"a fast clock, parked":          {passed: start, account: model.Account{ParkedRev: rev}},
		"a fast clock, taken down":      {passed: start, account: model.Account{TakenDown: true}},
	} {
		t.Run(name, func(t *testing.T) {
			marks := model.Landmarks{Newest: start.Add(4 * time.Minute).UnixMicro()}
			if !c.passed.IsZero() {
				marks.Passed = c.passed.UnixMicro()
			}
			tracker := NewTracker(model.StreamPosition{Epoch: epoch, Cursor: cursor, Digest: 1}, made).Knowing(marks)
			tracker.Dial()
			g := tracker.Plan().Glance()
			require.True(t, g.Frame(&event.Event{Kind: event.Commit, DID: "did:web:a", Seq: 3, Since: rev - 1, Rev: rev, Time: made}, made))
			if c.reachesCursor {
				require.False(t, g.Frame(old(cursor+1), made))
			}
			require.Equal(t, []string{"did:web:a"}, g.Witnesses())
			require.False(t, g.Renumbered(host, nil))
			c.account.DID = "did:web:a"
			require.Equal(t, c.isNew, g.Renumbered(host, []model.Account{c.account}))
		})
	}
}
