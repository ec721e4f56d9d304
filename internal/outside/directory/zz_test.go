package directory

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// With gaps in the seqs, pages that are asked for side by side overlap. One that breaks within the overlap has no news.
func TestAnImportDoesNotEndAtAPageThatBreaksWithinAnOverlap(t *testing.T) {
	for name, breaks := range map[string]bool{"control": false, "one read breaks": true} {
		bubble(t, name, func(t *testing.T) {
			feed := &fakeFeed{ops: 20_000, gapAfter: 5500, gap: 40}
			client := start(t, feed)
			client.exporters[0].unlimited = true
			if breaks {
				feed.breaksPageAfter = 6000
			}
			imported, cursor := map[string]bool{}, ""
			emit := func(u Update) error {
				for _, change := range u.Changes {
					imported[change.DID] = true
				}
				cursor = u.Cursor
				return nil
			}
			for client.Import(t.Context(), cursor, emit) != nil {
			}
			require.Equal(t, 20_000, len(imported), "the import has reported its end")
		})
	}
}
