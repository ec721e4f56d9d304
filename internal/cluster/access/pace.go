package access

import (
	"time"

	"driftwood.example/driftwood/internal/cluster/model"
)

// Pace is how a payer stands with its rate. Live bytes wait only for each other, and replays get the rest of the rate.
// A connection keeps the pace of its own last write, so that a payer's connections take turns.
type Pace struct {
	Rate int64 // bytes a second
	// The rate will have covered the live bytes at live, and the replays too at all.
	live, all time.Time
	liveShare time.Duration // of the rate, ever
}

// Wait is how long no more may be sent at a cost.
func (p Pace) Wait(cost model.Cost) time.Duration {
	switch {
	case p.Rate == endless:
		return 0
	case cost == model.LiveBytes:
		return time.Until(p.live)
	}
	return time.Until(p.all)
}

// Renewed keeps its turn, but lets the live bytes that have been sent since go before a replay.
func (p Pace) Renewed(latest Pace) Pace {
	if latest.Rate != p.Rate {
		return latest
	}
	if p.all = p.all.Add(latest.liveShare - p.liveShare); p.all.After(latest.all) {
		p.all = latest.all
	}
	p.liveShare = latest.liveShare
	return p
}

func (p *Pace) add(liveBytes, allBytes int64, now time.Time) {
	share := func(bytes int64) time.Duration {
		return time.Duration(float64(bytes) / float64(p.Rate) * float64(time.Second))
	}
	after := func(due time.Time, saved time.Duration, bytes int64) time.Time {
		return now.Add(max(due.Sub(now), -saved) + share(bytes))
	}
	// Live bytes do not wait for replays, so a connection can have both bursts.
	p.live, p.all, p.liveShare = after(p.live, burst, liveBytes), after(p.all, burst/2, allBytes), p.liveShare+share(liveBytes)
}
