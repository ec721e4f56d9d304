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
	for name, forget := range map[string]int{"in the store and the tail": 2, "in neither until a flush": 3} {
		db, err := kv.Open(vfs.NewMem(), "state", slog.New(slog.DiscardHandler))
		require.NoError(t, err)
		l := &ledger.Ledger{DB: db, Write: db.Begin()}
		l.Flush = func() error {
			err := l.Write.Commit()
			l.Write = db.Begin()
			return err
		}
		m, q := New(l)
		for n := range 4 {
			m.SequenceOwn(model.Payload{1})
			m.EndRecord()
			if n == 1 {
				require.NoError(t, l.Flush())
			}
		}
		m.tail = m.tail[forget:]
		_, records, _, err := q.Order(0, 10)
		require.NoError(t, err)
		if forget > 2 {
			_, rest, _, err := q.Order(records[len(records)-1].Last(), 10)
			require.NoError(t, err)
			records = append(records, rest...)
		}
		require.Len(t, records, 4, name)
		for i, r := range records {
			require.EqualValues(t, i+1, r.First, name)
		}
		require.NoError(t, errors.Join(l.Write.Commit(), db.Close()))
	}
}
