package sequencer

import (
	"time"

	"driftwood.example/driftwood/internal/role/sequencer/state"
	"driftwood.example/driftwood/internal/system/wait"
)

const (
	// Parked commits go out to all consumers together at releaseFanOut bytes a second, a little faster than a flood may bring more.
	releaseFanOut = 1.2e9
	// A step holds what goes out in releasePause, within these bounds.
	releasePause              = 20 * time.Millisecond
	leastRelease, mostRelease = 128 << 10, 1 << 20
	// refence is how long steps follow each other on one round trip to the directory.
	refence = 500 * time.Millisecond
)

// releaseRate is in bytes a second. It needs the lock.
func (p *pressure) releaseRate() float64 { return releaseFanOut / max(p.audience.FanOut, 1) }

func (p *pressure) releaseStep() int {
	p.mu.Lock()
	defer p.mu.Unlock()
	return min(max(int(p.releaseRate()*releasePause.Seconds()), leastRelease), mostRelease)
}

// pauseAfter charges for parked commits that have gone out. All who release them share one pace, and wait their turn at it.
func (p *pressure) pauseAfter(bytes int) time.Duration {
	p.mu.Lock()
	defer p.mu.Unlock()
	now := time.Now()
	owed := max(p.releaseDue.Sub(now), 0) + time.Duration(float64(bytes)/p.releaseRate()*float64(time.Second))
	p.releaseDue = now.Add(owed)
	return max(owed, releasePause)
}

// releaseParked lets out the parked commits that wait only for their turn.
func (o *leadership) releaseParked() error {
	for fenced := (time.Time{}); o.state.Summary().Releasing; {
		if time.Since(fenced) > refence {
			if err := o.fence.pass(o.ctx, time.Now()); err != nil {
				return err
			}
			fenced = time.Now()
		}
		result, err := o.commit(o.ctx, &state.Command{Release: o.pressure.releaseStep()})
		if err != nil {
			return err
		}
		if result.More > 0 {
			wait.Sleep(o.ctx, o.pressure.pauseAfter(result.More))
		}
	}
	return nil
}
