package records

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/cluster/model"
)

// purgeForADay has a death each second, and purges that take no time. It counts them, and those that end snapshots.
func purgeForADay(freed, growth int64) (purges, ending int) {
	var p RoomPurges
	began := time.Now()
	k := &model.Keeping{Clean: began.UnixMicro(), Scopes: []model.Scope{{Whole: true}}}
	room := model.KeptRoom{Budget: 16e6, Records: 16e6}
	for now := began; now.Sub(began) < 24*time.Hour; now = now.Add(time.Second) {
		k.Through, room.Records = now.UnixMicro(), room.Records+growth
		through, ends := p.Next(k, room, []model.KeptFile{{Last: k.Through, Rows: 100, Deaths: 1}}, 1000, now)
		if through == 0 {
			continue
		}
		k.Clean, room.Records, purges = through, room.Records-freed, purges+1
		p.End(room, now)
		if ends {
			ending++
		}
	}
	return purges, ending
}

func TestPurgesThatFreeNoRoomBecomeRareAndEndNoSnapshot(t *testing.T) {
	purges, ending := purgeForADay(10, 0)
	require.Equal(t, 7, ending)
	require.InDelta(t, 7+22, purges, 1)

	purges, ending = purgeForADay(1e6, 1e6)
	require.Greater(t, ending, 80_000, "one that pays is followed at once")
	require.Equal(t, purges, ending)
}
