package backfill

import (
	"context"

	"driftwood.example/driftwood/internal/atproto/jetstream"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/cluster/records"
	"driftwood.example/driftwood/internal/system/sorted"
)

// addRepeated gives a purge a death for each row that an unended entry has brought again, up to so many.
// Such an account's older rows stay as spare ones, and with each try they would take more of the room that the next needs.
func (l *library) addRepeated(ctx context.Context, d *deaths, most int64) error {
	var items []sorted.Item
	all := records.Selection{Collections: model.Patterns{model.AllCollections}, Paused: true}
	for _, seqs := range d.unended.Seqs() {
		if err := l.walk(ctx, seqs, all.MayWant, func(r *jetstream.Row) {
			if int64(len(items)) < most && d.unended.Replaces(r) {
				items = d.AppendItems(items, &jetstream.Row{Seq: r.Seq, Kind: jetstream.UpdateRow, DID: r.DID, Collection: r.Collection, Rkey: r.Rkey})
			}
		}); err != nil {
			return err
		}
	}
	err := d.Add(items)
	if err == nil {
		clear(d.unended)
	}
	return err
}
