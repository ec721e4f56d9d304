package plan

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/cluster/model"
)

func TestAnOnlyHostThatBecomesLargeLeavesNoRoomToItself(t *testing.T) {
	room, use := Room{Free: 45e6, Stored: 10e6}, model.DiskUse{Bytes: 10e6}
	share := model.NewDiskShare(room.Free, 10*time.Minute)
	share.Promise = room.Promise([]model.DiskUse{use}, 300_000, 35*time.Second, 10*time.Minute)
	use.Bytes = share.Promise.Large + 1
	require.Equal(t, share.Limit(), share.LimitFor(use))
}
