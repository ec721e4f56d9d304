package assemble_test

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/atproto/event"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/cluster/segment"
	"driftwood.example/driftwood/test/fakewindow"
)

func TestSightingsAreEveryEventOfTheAccountsAndTakeFewReads(t *testing.T) {
	const accounts = 500
	w, random := fakewindow.New(t.Context()), rand.New(rand.NewPCG(1, 2))
	w.GuideBytes = 300
	didOf := func(i int) string { return fmt.Sprintf("did:web:%d.test", i) }
	authors := []int{-1} // by seq
	var carriers []model.Segment
	for len(carriers) < 200 {
		var writer segment.Writer
		var events []segment.Event
		for range 1 + random.IntN(8) {
			seq, author := model.Seq(len(authors)), random.IntN(accounts)
			stored := fakewindow.Stored(&event.Event{Kind: event.Identity, DID: didOf(author)}, time.Now())
			events, authors = append(events, segment.Event{Seq: seq, Wall: seq, StoredEvent: stored}), append(authors, author)
			writer.Add(events[len(events)-1])
		}
		require.NoError(t, w.Add(t.Context(), &writer, events[0], events[len(events)-1]))
		if s := w.Rows[len(w.Rows)-1]; s.Carried != nil {
			carriers = append(carriers, s)
		}
	}
	redacted := 0
	for _, count := range []int{1, 2, 5, 20, 200} {
		for ; redacted < count; redacted++ {
			w.Redact(didOf(redacted))
		}
		for _, unreadable := range []model.ExtentID{0, 3} { // one file in so many
			w.BeforeRead = func(_ context.Context, id model.ExtentID) error {
				if unreadable > 0 && id%unreadable == 0 {
					return errors.New("damaged")
				}
				return nil
			}
			w.Reads.Store(0)
			found := map[model.ExtentID][]model.Seq{}
			for _, s := range w.Assembler().Sightings(t.Context(), carriers, nil, w.Bounds().Redactions) {
				found[s.Carrier.ID] = s.Seqs
			}
			for _, s := range carriers {
				var want []model.Seq
				for seq := s.Carried.After + 1; seq <= s.Carried.Last; seq++ {
					if authors[seq] < count {
						want = append(want, seq)
					}
				}
				seqs, answered := found[s.ID]
				require.True(t, answered || w.BeforeRead(t.Context(), s.ID) != nil)
				require.True(t, !answered || slices.Equal(want, slices.Sorted(slices.Values(seqs))), "%v for %v", seqs, want)
			}
			if count == 1 && unreadable == 0 {
				require.Less(t, w.Reads.Load(), int64(len(carriers)/3))
			}
		}
	}
}
