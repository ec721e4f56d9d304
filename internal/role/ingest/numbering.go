package ingest

import "driftwood.example/driftwood/internal/role/ingest/triage"

// numbering turns the core's numbers of batches into a session's, which begin at 1 and also count the pieces of exports.
type numbering []numbered

type numbered struct{ core, session uint64 }

// add takes the session's next batch, and returns its model.Batch.Unreceipted.
func (n *numbering) add(batch *triage.Batch, number uint64) (unreceipted uint64) {
	*n = append(*n, numbered{batch.Number, number})
	for (*n)[0].core < batch.Unreceipted {
		*n = (*n)[1:]
	}
	return (*n)[0].session
}
