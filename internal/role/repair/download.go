package repair

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"driftwood.example/driftwood/internal/atproto/export"
	"driftwood.example/driftwood/internal/atproto/tid"
	"driftwood.example/driftwood/internal/system/work"
)

const (
	// A fetch reads at most so many bytes and tree nodes without one of the few large
	// slots. That bounds the disk and memory in use.
	smallExport, smallNodes = 32 << 20, 50_000
	maxExport               = 32 << 30
	// exportStep is about as much as is hashed in a millisecond.
	exportStep   = 256 << 10
	exportHeader = 100
	// startLimit is how long a host may take to begin. Some build the whole export first.
	// Every backfill waits for the import, so that leaves such an account to the log sooner.
	startLimit, importStartLimit = 5 * time.Minute, 30 * time.Second
	// A download may fall this far behind the least rate of its lane, in bytes a second.
	stallLimit     = 15 * time.Second
	leastSmallRate = 16 << 10
	leastLargeRate = 128 << 10
)

var (
	errTrickle    = errors.New("the export arrives too slowly")
	errLargeWaits = errors.New("the export is large, and waits its turn behind other large ones")
)

// inTurn runs a fetch in the lane for its export's size.
func (j *job) inTurn(ctx context.Context, try attempt, fetch func() error) error {
	lane := j.lane
	defer func() {
		if j.hasTurn {
			j.largeTurns.Release(1)
		}
		j.hasTurn, j.lane = false, lane
	}()
	if j.past.Large {
		if err := j.awaitLargeTurn(ctx); err != nil {
			return err
		}
	}
	if !j.past.Large && !j.importing {
		j.awaitTotal(ctx, j.smallTotal(), HostOverTotal, tick)
	}
	return j.fetches.pass(ctx, try, func() error {
		if err := j.lane.Acquire(ctx, 1); err != nil {
			return err
		}
		defer func() { j.lane.Release(1) }()
		err := fetch()
		j.past.Large = j.large
		return err
	})
}

// awaitLargeTurn ends the job if the line is long, since a job that waits keeps the host's other accounts from being checked.
func (j *job) awaitLargeTurn(ctx context.Context) error {
	if !j.importing { // with no turn, so that the host's other accounts do not wait for this one
		j.awaitTotal(ctx, accountTotal(j.did), AccountOverTotal, mostRest)
	}
	if !j.largeLine.TryAcquire(1) {
		return errLargeWaits
	}
	defer j.largeLine.Release(1)
	err := j.largeTurns.Acquire(ctx, 1)
	j.lane, j.hasTurn = j.largeSlots, err == nil
	if j.hasTurn {
		j.awaitTotal(ctx, j.largeTotal(), HostOverTotal, mostRest)
	}
	if ctx.Err() == nil && !j.importing && j.totals.isOver(ctx, accountTotal(j.did)) { // another fetch of it has gone first
		return errLargeWaits
	}
	return ctx.Err()
}

// walking runs a walk of an export's tree, which gives way to other work.
func walking(ctx context.Context, repo *export.Repo, walk func() error) error {
	turn := work.Enter(work.Upkeep)
	defer func() { turn.Leave() }()
	repo.Yield = func() error {
		turn.Leave()
		turn = work.Enter(work.Upkeep)
		return ctx.Err()
	}
	return walk()
}

func (j *job) download(ctx context.Context, repo *export.Repo, since tid.TID) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	began, limit := time.Now(), startLimit
	if j.importing {
		limit = importStartLimit
	}
	watchdog := time.AfterFunc(limit, func() { cancel(errTrickle) })
	defer watchdog.Stop()
	body, err := j.config.Outbound.GetRepo(ctx, j.name, j.did, since)
	if err != nil {
		return cmp.Or(context.Cause(ctx), err)
	}
	defer body.Close()
	credit := max(stallLimit, limit-time.Since(began))
	m := &meter{job: j, nodes: repo.Nodes, writeBack: repo.WriteBack, body: body, watchdog: watchdog, credit: credit, turn: work.Enter(work.Upkeep)}
	defer func() { m.turn.Leave() }()
	if err := repo.Add(m); err != nil {
		return fmt.Errorf("getRepo: %w", cmp.Or(context.Cause(ctx), err))
	}
	return nil
}

// meter keeps a download within its limits of size and speed. Only time spent
// waiting for the host counts against it.
type meter struct {
	job       *job
	nodes     func() int
	writeBack func()
	body      io.Reader
	watchdog  *time.Timer
	credit    time.Duration
	turn      work.Slot // held between reads, while the blocks are hashed
}

func (m *meter) Read(p []byte) (int, error) {
	m.turn.Leave()
	defer func() { m.turn = work.Enter(work.Upkeep) }()
	began := time.Now()
	m.watchdog.Reset(m.credit)
	n, err := m.body.Read(p[:min(len(p), exportStep)])
	m.watchdog.Stop()
	waited, leastRate := time.Since(began), time.Duration(leastSmallRate)
	if m.job.lane == m.job.largeSlots {
		leastRate = leastLargeRate
		m.writeBack()
		time.Sleep(m.job.largeRate.ReserveN(time.Now(), n).Delay()) // milliseconds at most
	}
	// A host may send the export's header long before its first block.
	m.credit += time.Duration(n)*(time.Second/leastRate) - waited
	if m.job.fetched.Load()+int64(n) > exportHeader {
		m.credit = min(m.credit, stallLimit)
	}
	return n, cmp.Or(m.admit(n), err)
}

func (m *meter) admit(n int) error {
	j := m.job
	j.metrics.exportBytes.Add(float64(n))
	total := j.fetched.Add(int64(n))
	j.large = total > smallExport || m.nodes() > smallNodes
	switch {
	case m.credit <= 0:
		return errTrickle
	case total > maxExport:
		return fmt.Errorf("%w: over %d bytes", export.ErrTooLarge, maxExport)
	case j.importing: // which happens once, and so counts against no total
		if j.large && j.lane != j.largeSlots {
			return errLargeWaits
		}
	case j.lane == j.largeSlots:
		j.totals.charge(j.largeTotal(), int64(n))
		j.totals.charge(accountTotal(j.did), int64(n))
	case j.large:
		if j.hasTurn = j.largeTurns.TryAcquire(1); !j.hasTurn || j.totals.isOver(j.life, j.largeTotal()) || j.totals.isOver(j.life, accountTotal(j.did)) || !j.largeSlots.TryAcquire(1) {
			return errLargeWaits
		}
		j.lane.Release(1)
		j.lane = j.largeSlots
	default:
		j.totals.charge(j.smallTotal(), int64(n))
	}
	return nil
}
