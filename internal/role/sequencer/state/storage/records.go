package storage

import (
	"errors"
	"slices"
	"sort"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/sequencer/kv"
	"driftwood.example/driftwood/internal/role/sequencer/state/ledger"
)

// Order returns up to limit records, from the one that holds the first seq above
// after. If those have been moved to the stores it returns their chunk instead.
// Below Bounds.Trimmed or Bounds.Rewritten it returns neither.
func (q Queries) Order(after model.Seq, limit int) (bounds control.Bounds, records []model.OrderRecord, chunk *Chunk, err error) {
	q.m.Mu.RLock()
	bounds, tail := q.m.Bounds(), q.m.tail
	switch {
	case after < bounds.Spent() || after >= bounds.Head:
		q.m.Mu.RUnlock()
		return bounds, nil, nil, nil
	case len(tail) > 0 && after >= tail[0].First-1:
		q.m.Mu.RUnlock()
		return bounds, RecordsAfter(tail, after, limit), nil, nil
	}
	// The store is read without the lock. The tail has all that it lacks.
	stored, release := q.m.DB.Freeze()
	q.m.Mu.RUnlock()
	records, chunk, err = storedOrder(stored, after, limit)
	if n := len(records); n > 0 {
		after = records[n-1].Last()
	}
	if err = errors.Join(err, release()); err == nil && chunk == nil {
		records = append(records, RecordsAfter(tail, after, limit-len(records))...)
	}
	return bounds, records, chunk, err
}

// EntryEnds returns the seqs between two others at which a recent entry of the log ends.
func (q Queries) EntryEnds(after, before model.Seq) []model.Seq {
	q.m.Mu.RLock()
	defer q.m.Mu.RUnlock()
	from, _ := slices.BinarySearch(q.m.entryEnds, after+1)
	to, _ := slices.BinarySearch(q.m.entryEnds, before)
	return slices.Clip(q.m.entryEnds[from:max(from, to)])
}

func storedOrder(r kv.Reader, after model.Seq, limit int) (records []model.OrderRecord, chunk *Chunk, err error) {
	var t ledger.Totals
	switch err = r.Get(ledger.TotalsRow.Key(), ledger.Into(&t)); {
	case err != nil:
	case after < t.SealedThrough:
		err = ledger.EachRow(r, ledger.Chunks.Key(), ledger.Number(uint64(after+1)), func(_ []byte, c *Chunk) bool {
			chunk = c
			return false
		})
	default:
		err = ledger.EachRow(r, ledger.Order.Key(), ledger.Number(uint64(after+1)), func(_ []byte, record *model.OrderRecord) bool {
			records = append(records, *record)
			return len(records) < limit
		})
	}
	return records, chunk, err
}

// RecordsAfter returns up to limit of the records, from the one that holds the first seq above after.
func RecordsAfter(records []model.OrderRecord, after model.Seq, limit int) []model.OrderRecord {
	records = records[sort.Search(len(records), func(i int) bool { return records[i].Last() > after }):]
	return slices.Clip(records[:min(limit, len(records))])
}

// Redactions returns the next few after a number.
func (q Queries) Redactions(after uint64) (page []model.Redaction, err error) {
	const pageAccounts = 20_000
	if err := q.m.Flush(); err != nil {
		return nil, err
	}
	accounts := 0
	err = ledger.EachRow(q.m.DB.Reader, ledger.Redactions.Key(), ledger.Number(after+1), func(_ []byte, r *model.Redaction) bool {
		page, accounts = append(page, *r), accounts+len(r.DIDs)
		return accounts < pageAccounts
	})
	return page, err
}
