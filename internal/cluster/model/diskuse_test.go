package model

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const gigabyte = 1_000_000_000

// disk plays hosts that offer so many bytes a second to a node which hears of the free room some steps late.
// It returns what each has stored and was refused at the end, and the least room that was left.
func disk(capacity int64, retention, lastBegins, length, step time.Duration, late int, offers ...int64) (stored, refused []int64, least int64) {
	stored, refused, least = make([]int64, len(offers)), make([]int64, len(offers)), capacity
	uses, writes, now := make([]DiskUse, len(offers)), [][]int64{}, time.Now()
	free, share := slices.Repeat([]int64{capacity}, late+1), NewDiskShare(capacity, retention)
	for range length / step {
		now, writes = now.Add(step), append(writes, make([]int64, len(offers)))
		left, written := free[len(free)-1], int64(0)
		for i, offer := range offers {
			if expired := len(writes) - 1 - int(retention/step); expired >= 0 {
				stored[i], left = stored[i]-writes[expired][i], left+writes[expired][i]
			}
			if i == len(offers)-1 && len(writes) < int(lastBegins/step) {
				continue
			}
			lifetimes := Lifetimes{retention, share.Recent}
			uses[i] = uses[i].Later(now, lifetimes)
			offered := int64(float64(offer) * step.Seconds())
			taken := min(offered, max(share.Limit()-uses[i].Charge(lifetimes), 0))
			uses[i].Bytes += taken
			uses[i].Recent, stored[i], refused[i] = uses[i].Recent+taken, stored[i]+taken, refused[i]+offered-taken
			writes[len(writes)-1][i], written = taken, written+taken
		}
		free, least = append(free[1:], left-written), min(least, left-written)
		share = NewDiskShare(free[0], retention)
	}
	return stored, refused, least
}

func TestSteadyHostsAreNotDelayed(t *testing.T) {
	const retention, capacity = 72 * time.Hour, 1000 * gigabyte
	filling := func(percent int64) int64 { return capacity / 100 * percent / int64(retention.Seconds()) }
	_, refused, _ := disk(capacity, retention, 0, 3*retention, time.Minute, 0, filling(75))
	require.Zero(t, refused[0], "one host may have most of the disk")

	stored, refused, least := disk(capacity, retention, retention, 4*retention, time.Minute, 0, append(slices.Repeat([]int64{filling(7)}, 10), gigabyte)...)
	require.Equal(t, make([]int64, 10), refused[:10], "a flood that never ends gets what the others leave")
	require.Less(t, stored[10], int64(capacity*3/10))
	require.Positive(t, least)
}

func TestABacklogDrainsAtFullSpeed(t *testing.T) {
	// An hour of the whole network, in two minutes, of which one host has a third.
	_, refused, _ := disk(1000*gigabyte, 72*time.Hour, 0, 2*time.Minute, 25*time.Millisecond, 12, gigabyte/3, gigabyte/3, gigabyte/3)
	require.Equal(t, make([]int64, 3), refused)
}
