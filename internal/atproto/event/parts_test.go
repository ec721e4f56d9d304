package event_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/atproto/car"
	"driftwood.example/driftwood/internal/atproto/event"
	"driftwood.example/driftwood/test/atptest"
)

func TestAFrameWithoutProofKeepsItsCommitAndRecordsAlone(t *testing.T) {
	account := atptest.NewAccount("parts")
	frames := append(atptest.SampleFrames(t), account.Commit(account.NewPosts(200)...).Frame(1), account.SyncFrame(2), account.IdentityFrame(3, ""))
	for _, frame := range frames {
		whole, err := event.Parse(frame)
		require.NoError(t, err)
		stored, slot := whole.AppendCanonical(nil, time.Now())
		bare, err := event.Parse(atptest.AppendWithoutProof(event.AppendSeq(slices.Clone(stored[:slot]), whole.Seq), stored[:slot], stored[slot:]))
		require.NoError(t, err)
		if whole.Kind == event.Commit {
			var archive car.Archive
			require.NoError(t, atptest.Load(&archive, bare.Blocks))
			wanted := map[string]bool{string(whole.Commit.Link()): true}
			for _, op := range whole.Ops {
				if op.CID != nil {
					wanted[string(op.CID)] = true
				}
			}
			for link := range wanted {
				_, found := archive.Find([]byte(link))
				assert.True(t, found)
			}
			assert.Equal(t, len(wanted), archive.Len())
			bare.Blocks = whole.Blocks
		}
		assert.Equal(t, whole, bare)
	}
}
