package share

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/edge/block"
)

func TestWhileANodeIsFullOnlyEdgesThatLackCoresBorrowAndNoneFromIt(t *testing.T) {
	view := &model.View{Nodes: []model.Node{{ID: 1, Roles: model.Edge}, {ID: 2, Roles: model.Edge}, {ID: 3, Roles: model.Edge}, {ID: 4, Roles: model.Edge, Zone: "other"}}}
	now, waited := time.Now(), time.Duration(0)
	b := Borrower{
		Self: 1, Demand: new(Demand), View: func() *model.View { return view }, Leader: func() model.NodeID { return 4 },
		CoreWaits: func() time.Duration { return waited },
	}
	borrowed := func(waitForEach time.Duration) (count int) {
		for last := range model.Seq(600) {
			now, waited = now.Add(10*time.Millisecond), waited+waitForEach
			if _, lent := b.loanFor(&block.Block{Last: last}, item{name{Last: last}, zstd}, now); lent {
				count++
			}
			require.EqualValues(t, 1, view.Shares.Of(b.rota.maker(view, 3, 4, zstd, last, now).ID))
		}
		return count
	}
	require.InDelta(t, 400, borrowed(0), 50)
	view.Shares = model.Shares{3: 0.5}
	require.Zero(t, borrowed(time.Millisecond))
	require.InDelta(t, 300, borrowed(3*time.Millisecond), 50)
}
