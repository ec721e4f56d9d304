package check_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/sim/check"
	"driftwood.example/driftwood/internal/sim/consumer"
	"driftwood.example/driftwood/internal/sim/frame"
	"driftwood.example/driftwood/internal/sim/record"
	"driftwood.example/driftwood/internal/sim/scenario"
)

func TestACopyIsTrueOnlyWithItsHostsRecords(t *testing.T) {
	const old, gone, fresh = "app.bsky.feed.post/old", "app.bsky.feed.post/gone", "app.bsky.feed.like/fresh"
	w := newWorld(t)
	did, rev := w.feed[0].did, w.feed[0].rev
	op := func(path string, cid uint64) frame.Row {
		return frame.Row{Kind: record.Commit, Path: path, Rev: rev, CID: cid}
	}
	sync, owed, changes := frame.Row{Kind: record.Sync}, frame.Row{Info: "RecordsOwed"}, []frame.Row{op(gone, 0), op(fresh, 2)}
	copies := w.copies()

	for name, c := range map[string]struct {
		rows             []frame.Row
		collections      []string
		hindered, isTrue bool
	}{
		"every change":               {rows: changes, isTrue: true},
		"those of its filter":        {rows: changes[:1], collections: []string{"app.bsky.feed.post"}, isTrue: true},
		"more than its filter":       {rows: changes, collections: []string{"app.bsky.feed.post"}},
		"nothing":                    {},
		"no creation":                {rows: changes[:1]},
		"no deletion":                {rows: changes[1:]},
		"an older version":           {rows: append(changes, op(fresh, 3))},
		"a record too many":          {rows: append(changes, op("app.bsky.feed.like/ghost", 4))},
		"a wrong status":             {rows: append(changes, frame.Row{Kind: record.Account})},
		"a bare sync":                {rows: append(changes, sync)},
		"a sync and some records":    {rows: append(changes, sync, op(fresh, 2))},
		"a sync and its records":     {rows: []frame.Row{op(gone, 5), sync, op(old, 1), op(fresh, 2)}, isTrue: true},
		"a debt":                     {rows: []frame.Row{owed}},
		"a debt of a failing export": {rows: []frame.Row{owed}, hindered: true, isTrue: true},
		"no word of such a debt":     {rows: []frame.Row{sync}, hindered: true},
	} {
		copied := &consumer.Copy{Accounts: map[string]*consumer.Held{}}
		for i, row := range c.rows {
			row.Seq, row.DID = int64(i+1), did
			copied.Apply(row, false)
		}
		asked := copies.Ask(copied)
		require.Len(t, asked, 1)
		truth := &asked[0]
		truth.Records, truth.Gone, truth.Hindered = map[string]uint64{fresh: 2}, []string{gone}, c.hindered
		if truth.Since == 0 {
			truth.Records[old], truth.Gone = 1, nil
		}
		wrong := copies.Judge(scenario.App{Collections: c.collections}, copied, asked)
		require.Equal(t, c.isTrue, len(wrong) == 0, "%s: %v", name, wrong)
	}
}

func TestAnAccountThatBeginsWithASyncIsOwedWhole(t *testing.T) {
	w := newWorld(t)
	w.feed[0] = w.sync(w.feed[0])
	asked := w.copies().Ask(new(consumer.Copy))
	require.Len(t, asked, 1)
	require.Zero(t, asked[0].Since)
}

func (w *world) copies() *check.Copies {
	witness := consumer.NewRecord(consumer.Spec{Witness: true})
	for _, data := range w.frames() {
		_, err := witness.Add(data, start)
		require.NoError(w.t, err)
	}
	return check.NewCopies(check.Input{Ledger: &w.ledger, Records: []*consumer.Record{witness}, Scenario: w.scenario})
}
