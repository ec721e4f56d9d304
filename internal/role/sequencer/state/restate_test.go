package state

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"driftwood.example/driftwood/internal/cluster/control"
)

// A reader that takes the lock twice waits for ever behind a writer.
func TestTheSearchForWhatLacksARulingRunsBesideEntries(t *testing.T) {
	r, crawl := newRig(t), &control.Crawl{}
	for i := range 1000 {
		crawl.Names = append(crawl.Names, fmt.Sprint("pds", i, ".example.com"))
	}
	r.must(Command{Crawl: crawl})
	var searches errgroup.Group
	for range 20 {
		searches.Go(func() error {
			_, err := r.Unruled()
			return err
		})
		for range 100 {
			r.must(Command{Formed: true})
		}
	}
	require.NoError(t, searches.Wait())
	lacking, err := r.Unruled()
	require.NoError(t, err)
	require.Empty(t, lacking)
}
