package storage

import (
	"errors"
	"log/slog"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/sequencer/kv"
	"driftwood.example/driftwood/internal/role/sequencer/state/ledger"
)

func TestOrderIsWholeWhereverItsRecordsAre(t *testing.T) {
	db, err := kv.Open(vfs.NewMem(), "state", slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	l := &ledger.Ledger{DB: db, Write: db.Begin()}
	m, q := New(l)
	require.NoError(t, m.Load())
	var seqs []model.Seq
	for round, count := range []int{3, 10_000, 2, 10_000} {
		if round%2 == 1 { // as after a start, whose jump lies between the store and the tail
			m.tail = nil
			m.Jump(l.Totals.Head + 100)
		}
		for range count {
			seqs = append(seqs, m.SequenceOwn(model.Payload{1}))
			m.EndRecord()
		}
		for _, limit := range []int{1000, 1 << 20} {
			var read []model.Seq
			for after := model.Seq(0); after < l.Totals.Head; after = read[len(read)-1] {
				_, records, _, err := q.Order(after, limit)
				require.NoError(t, err)
				require.Len(t, records, min(limit, len(seqs)-len(read)))
				for _, r := range records {
					read = append(read, r.First)
				}
			}
			require.Equal(t, seqs, read)
		}
		m.Store()
		require.NoError(t, l.Write.Commit())
		l.Write = db.Begin()
	}
	require.Less(t, len(m.tail), 10_000)
	require.NoError(t, errors.Join(l.Write.Commit(), db.Close()))
}
