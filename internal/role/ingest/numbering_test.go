package ingest

import (
	"testing"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/cluster/model"
)

func TestWhatIsSetAsideNamesItsReceiptsInTheSessionsNumbers(t *testing.T) {
	t.Parallel()
	for name, shift := range map[string]func(*testing.T, *cluster, *pds){
		"after pieces": func(t *testing.T, c *cluster, p *pds) {
			for range 20 {
				_, err := c.ingest.SendPiece(t.Context(), p.id, func() (*model.Piece, model.Payload, int) { return new(model.Piece), nil, 0 })
				require.NoError(t, err)
			}
		},
		"in a new session": func(_ *testing.T, c *cluster, _ *pds) { c.locked(func() { c.session++ }) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newCluster(t)
			p := c.newPDS()
			a, stranger := p.account("alice"), c.newPDS().account("bob")
			p.assign()
			for seq := range int64(5) {
				p.post(a, 1)
				p.awaitCursor(0, seq+1)
			}
			shift(t, c, p)
			p.post(a, 1)
			c.await("the last commit has its receipt", func() bool { progress, _ := c.ingest.Progress(p.id); return progress.Settled == 6 })

			var receipted uint64
			var aside *model.Batch
			c.locked(func() {
				receipted = c.applied
				c.loseReceipt = func(b *model.Batch) bool {
					if aside == nil && len(b.SetAside) > 0 {
						aside = b
					}
					return false
				}
			})
			p.post(stranger, 1)
			c.await("the foreign commit is set aside", func() bool { return aside != nil })
			require.GreaterOrEqual(t, aside.Unreceipted, receipted)
			require.LessOrEqual(t, aside.Unreceipted, aside.Number)
		})
	}
}
