package event

import (
	"testing"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/atproto/cid"
)

func TestACreateThatIsListedTwiceCountsOnce(t *testing.T) {
	create := Op{Action: Create, Path: []byte("a.b.c/d"), CID: cid.Sum(nil).Link()}
	ev := Event{Kind: Commit, Ops: []Op{create, create}}
	require.True(t, ev.FoldOps())
	require.Equal(t, []Op{create}, ev.Ops)
}
