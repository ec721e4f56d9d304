package state

import (
	"testing"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/atproto/tid"
	"driftwood.example/driftwood/internal/cluster/model"
)

func TestANoticeThatIsDatedAheadSilencesNoStatusAfterAReset(t *testing.T) {
	afterReset := func(r *rig, status string, date tid.TID) model.Claim {
		c := r.statusAt(status, date)
		c.Epoch = 1
		return c
	}
	r := newRig(t)
	r.submit(r.commit(alice, 0, minute(0)), r.statusAt("", minute(1000)))
	r.feed()
	r.now = minute(3).Time()
	r.submit(afterReset(r, "", minute(1000)), afterReset(r, "deactivated", minute(1)), afterReset(r, "", minute(2)), afterReset(r, "deleted", minute(3)))
	r.expect(`alice status "deactivated"`, `alice status ""`, `alice status "deleted"`)

	t.Run("once that date has passed", func(t *testing.T) {
		r := newRig(t)
		r.submit(r.commit(alice, 0, minute(0)), r.statusAt("", minute(10)))
		r.now = minute(11).Time()
		r.submit(afterReset(r, "deleted", minute(3)))
		require.Equal(t, model.Hint{Status: model.Deleted}, r.get(alice).Hint)
	})
}
