package assemble

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/atproto/event"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/cluster/rpc"
	"driftwood.example/driftwood/internal/system/work"
	"driftwood.example/driftwood/test/atptest"
)

func TestABlockSaysWhichProofsItHasAndLacksNoneThatWasAskedFor(t *testing.T) {
	ev, err := event.Parse(atptest.NewAccount("author").Post().Frame(1))
	require.NoError(t, err)
	all := model.Selection{}
	whole := model.Payload(nil).Append(ev, time.Unix(0, 0))
	lean, err := whole.Narrow(all.Lean())
	require.NoError(t, err)
	holds := func(given model.Payload, asked model.Selection) (model.Selection, error) {
		plan := Plan{Last: 1, Records: []model.OrderRecord{{First: 1, Count: 1, Inline: given}}}
		frame, err := New(nil, nil, nil).Read(t.Context(), plan, asked, rpc.Bulk)
		require.NoError(t, err)
		b, err := frame(work.Live)
		if err != nil {
			return all, err
		}
		return b.Selection, nil
	}
	held, err := holds(whole, all.Lean())
	require.Equal(t, []any{all, nil}, []any{held, err})
	held, err = holds(lean, all.Lean())
	require.Equal(t, []any{all.Lean(), nil}, []any{held, err})
	_, err = holds(lean, all)
	require.ErrorIs(t, err, errUnproved)
}
