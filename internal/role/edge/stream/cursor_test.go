package stream

import (
	"testing"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/edge/block"
)

func TestALossWithinACommitSkipsNoRecordOfTheNext(t *testing.T) {
	c := Consumer{hub: NewHub(Config{ContinueExpired: true})}
	c.moveTo(block.Bookmark{Position: block.Position{Through: 4, Part: 2}})
	require.NoError(t, c.passLost(model.LostError{SeqRange: model.SeqRange{After: 4, Last: 9}}))
	require.Equal(t, block.Position{Through: 9}, c.bookmark.Position)
}
