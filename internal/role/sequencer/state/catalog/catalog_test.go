package catalog

import (
	"testing"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/cluster/model"
)

func TestChangesAreGivenOnlyAsFarBackAsDeletionsAreKept(t *testing.T) {
	var c Catalog
	c.Clear()
	start := c.Version
	for id := range model.ExtentID(keptDeletions + 1) {
		_, deleted, known := c.ChangesOn(1, max(start+1, c.Version)-1)
		require.True(t, known && len(deleted) == int(min(id, 1)))
		f := &Filing{Extent: model.Extent{ID: id + 1, Sealed: true}}
		c.File(nil, f)
		c.File(f, nil)
	}
	_, _, known := c.ChangesOn(1, start)
	require.False(t, known)
	_, deleted, _ := c.ChangesOn(1, start+2)
	require.Len(t, deleted, keptDeletions)
}
