package upkeep

import (
	"testing"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
)

func TestAFileIsTheTwinOfOnlyOneOfItsSize(t *testing.T) {
	files := func(ids ...model.ExtentID) (all []control.OrphanFile) {
		for _, id := range ids {
			all = append(all, control.OrphanFile{ID: id, Size: 100})
		}
		return all
	}
	own, reissued := files(1, 11, 12), func(id model.ExtentID) bool { return id > 10 }
	require.Empty(t, withTwins(own, files(2, 11), reissued))
	require.Len(t, withTwins(own, files(21), reissued), 1)
	require.Len(t, withTwins(own, files(21, 22, 23), reissued), 2)
}
