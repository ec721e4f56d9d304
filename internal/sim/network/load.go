package network

import (
	"context"
	"iter"
	"math"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"driftwood.example/driftwood/internal/sim/network/accounts"
	"driftwood.example/driftwood/internal/sim/network/layout"
	"driftwood.example/driftwood/internal/sim/record"
)

// turnsQueued bounds each writer's queue. A full queue holds the schedule back, which shows as lag.
const turnsQueued = 256

// drawAhead bounds a run of other parts' turns that is drawn without a pause. A quiet part would
// otherwise draw seconds' worth just after each of its own, on the core that has yet to send that one.
const drawAhead = 100 * time.Millisecond

// play makes this part's share of the turns, each when it is due. With a zero start they are backlog, and all due now.
// An account always goes to the same writer, so its turns stay in order.
func (n *Network) play(ctx context.Context, turns iter.Seq[layout.Turn], start time.Time) error {
	queues := make([]chan layout.Turn, runtime.GOMAXPROCS(0))
	var writers sync.WaitGroup
	defer writers.Wait()
	for i := range queues {
		queue := make(chan layout.Turn, turnsQueued)
		defer close(queue)
		queues[i] = queue
		writers.Go(func() {
			for turn := range queue {
				n.write(turn, start)
			}
		})
	}
	timer := time.NewTimer(0)
	defer timer.Stop()
	var reached time.Duration
	for turn := range turns {
		ours := n.store.Hosts[n.store.Plan.Home(turn.Account)] != nil
		if !ours && turn.Due < reached+drawAhead {
			continue
		}
		reached = turn.Due
		if wait := time.Until(start.Add(turn.Due)); wait > 0 {
			timer.Reset(wait)
			select {
			case <-timer.C:
			case <-ctx.Done():
			}
		}
		if err := ctx.Err(); err != nil {
			return err
		}
		if ours {
			queues[int(turn.Account%accounts.Shards)%len(queues)] <- turn
		}
	}
	return nil
}

func (n *Network) write(turn layout.Turn, start time.Time) {
	if from, redacted := n.silentFrom[turn.Account]; redacted && turn.Due > from {
		return
	}
	host, backlog := n.store.Plan.Home(turn.Account), start.IsZero()
	healthy, directoryUp := n.store.Plan.HostFault(host) == "", backlog || !n.directoryTroubled(turn.Due)
	label := accounts.Label{At: start.Add(turn.Due), Verdict: record.Must}
	if backlog {
		label.At = time.Now().Add(turn.Due)
	}
	shape := n.shape
	shape.Luck = uint64(turn.Luck)
	n.store.Edit(host, turn.Account, func(s *accounts.Session) {
		s.Known = s.Known || directoryUp
		label.Untimed = backlog || !healthy || !s.Known
		s.Commit(accounts.Write{Label: label, Shape: shape})
		if !healthy || !directoryUp || float64(turn.Luck) >= n.scenario.Load.OtherEvents*math.MaxUint32 {
			return
		}
		// These change nothing, so a relay is free to drop them.
		label.Verdict = record.May
		if turn.Luck%2 == 0 {
			s.Identity(label)
		} else {
			s.Account(label, "")
		}
	})
	if !backlog {
		n.lag.add(time.Since(label.At))
	}
}

// lagHistogram has buckets that are 5% apart, from a microsecond to over an hour.
type lagHistogram struct{ counts [460]atomic.Int64 }

const lagBucketRatio = 1.05

func (h *lagHistogram) add(lag time.Duration) {
	bucket := math.Ceil(math.Log(float64(max(1, lag.Microseconds()))) / math.Log(lagBucketRatio))
	h.counts[min(int(bucket), len(h.counts)-1)].Add(1)
}

// quantile returns the upper end of the bucket that holds it.
func (h *lagHistogram) quantile(q float64) time.Duration {
	var total int64
	for i := range h.counts {
		total += h.counts[i].Load()
	}
	above := int64(float64(total) * (1 - q))
	for i := len(h.counts) - 1; i >= 0; i-- {
		above -= h.counts[i].Load()
		if above < 0 {
			return time.Duration(math.Pow(lagBucketRatio, float64(i))) * time.Microsecond
		}
	}
	return 0
}
