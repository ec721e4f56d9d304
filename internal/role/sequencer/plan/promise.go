package plan

import (
	"time"

	"driftwood.example/driftwood/internal/cluster/model"
)

// Promise keeps room for the smaller hosts while the stores hold less than a whole stay of events. Until then nothing
// expires, so those hosts need more room with every hour, and what a large one has taken does not come back in time.
// It takes each host's use, the Steady rate of those that are not large, and the age of the oldest event.
func (r Room) Promise(uses []model.DiskUse, steady float64, age, stay time.Duration) model.RoomPromise {
	var all, largest int64
	for _, use := range uses {
		all, largest = all+use.Bytes, max(largest, use.Bytes)
	}
	if all == 0 || r.Stored <= 0 || age <= 0 || age >= stay {
		return model.RoomPromise{}
	}
	// Hosts' bytes are estimates, and count before compression.
	onDisk, share := float64(r.Stored)/float64(all), model.NewDiskShare(r.Free, stay)
	// What any host may take in a burst is not large, nor is one that is far below the largest.
	large := max(int64(float64(share.Limit())/onDisk), largest/4)
	var bytes float64
	for _, use := range uses {
		if use.Bytes <= large {
			bytes += float64(use.Bytes)
		}
	}
	if largest <= large { // it is the next to become large, and would then wait for room that is kept for itself
		bytes -= float64(largest)
	}
	rate := min(bytes/age.Seconds(), steady)
	return model.RoomPromise{Large: large, Bytes: int64(min(rate*onDisk*(stay-age).Seconds(), float64(r.Free)))}
}
