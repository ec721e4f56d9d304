package records

import (
	"time"

	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/system/backoff"
)

// A purge for room has paid if it has freed one part in paidPart of the budget.
const paidPart = 16

var unpaidRests = backoff.Doubling{First: time.Minute, Most: SnapshotTime}

// RoomPurges paces the purges that the budget calls for. Each writes the files again, and only its end shows what it has freed.
// The zero value is a new keeper's.
type RoomPurges struct {
	running bool
	// These are the size of the records at the last one's beginning, and at its end.
	before, after int64
	ended         time.Time
	rest          time.Duration
}

// Next is called while room is short and no purge is under way. It returns the time up to which one is to go, or 0.
// Such a purge spares no snapshot, and so ends those under way. After several that have not paid, they come hourly and end none.
func (p *RoomPurges) Next(k *model.Keeping, room model.KeptRoom, files []model.KeptFile, many int64, now time.Time) (through int64, ends bool) {
	worthwhile := room.Budget / paidPart
	if p.before-p.after >= worthwhile || room.Records-min(p.before, p.after) >= worthwhile {
		p.rest = 0
	}
	if now.Sub(p.ended) < p.rest {
		return 0, false
	}
	spared := *k
	ends = p.rest < SnapshotTime
	if !ends {
		spared.Through -= SnapshotTime.Microseconds()
	}
	through = PurgeThrough(&spared, files, many, 0)
	if through <= k.Clean {
		return 0, false
	}
	p.running, p.before = true, room.Records
	return through, ends
}

// End is called when any purge has ended.
func (p *RoomPurges) End(room model.KeptRoom, now time.Time) {
	if p.running {
		p.running, p.after, p.ended = false, room.Records, now
		p.rest = unpaidRests.Next(p.rest)
	}
}
