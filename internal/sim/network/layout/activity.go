package layout

import (
	"iter"
	"math"
	"math/rand/v2"
	"time"

	"driftwood.example/driftwood/internal/sim/scenario"
)

// Turn is one commit of the load.
type Turn struct {
	Account uint32
	// Due is the time from the start of the load, and in the backlog how far it is dated back, as a negative time.
	Due time.Duration
	// Luck is a random number for the commit's own choices.
	Luck uint32
}

// Activity draws the accounts that write. It is not safe for concurrent use.
type Activity struct {
	layout Layout
	load   scenario.Load
	seed   uint64
	random *rand.Rand
	// Only accounts below writers take part, and of those only the free ones.
	writers int
	free    func(account uint32) bool
	drawn   uint64
}

// NewActivity returns the scenario's activity, or false if no account is free to write.
func NewActivity(l Layout, s *scenario.Scenario, free func(account uint32) bool) (*Activity, bool) {
	a := &Activity{layout: l, load: s.Load, seed: s.LoadSeed(), random: rand.New(rand.NewPCG(s.LoadSeed(), 1)), writers: l.Accounts(), free: free}
	if s.Load.OneHost {
		a.writers = l.Size(0)
	}
	for account := range uint32(a.writers) {
		if free(account) {
			return a, true
		}
	}
	return nil, false
}

// rank draws from a continuous Zipf law by inverting its distribution. The standard library's needs an exponent above one.
func (a *Activity) rank() uint64 {
	u, top := a.random.Float64(), float64(a.writers+1)
	if power := 1 - a.load.Zipf; math.Abs(power) > 1e-6 {
		return uint64(max(0, math.Pow(1+u*(math.Pow(top, power)-1), 1/power)-1))
	}
	return uint64(math.Pow(top, u) - 1)
}

func (a *Activity) next(due time.Duration) Turn {
	// Drawing again keeps the law. Stepping, after many misses, is sure to end.
	const maxDraws = 32
	var rank uint64
	for draws := 0; ; draws++ {
		switch {
		case a.load.NewAccounts:
			rank = a.drawn
			a.drawn++
		case draws < maxDraws:
			rank = a.rank()
		default:
			rank++
		}
		if account := Shuffle(a.seed, rank, a.writers); a.free(account) {
			return Turn{Account: account, Due: due, Luck: a.random.Uint32()}
		}
	}
}

// Backlog yields the commits that exist before the run. The first ones give every host something to replay.
func (a *Activity) Backlog() iter.Seq[Turn] {
	return func(yield func(Turn) bool) {
		for i := range a.load.Backlog {
			turn := a.next(-time.Duration(float64(a.load.BacklogSpan) * float64(a.load.Backlog-1-i) / float64(a.load.Backlog)))
			if i < a.layout.Hosts() && !a.load.OneHost && !a.load.NewAccounts && a.free(a.layout.First(uint32(i))) {
				turn.Account = a.layout.First(uint32(i))
			}
			if !yield(turn) {
				return
			}
		}
	}
}

// Live yields the commits of all phases, evenly spaced within each.
func (a *Activity) Live() iter.Seq[Turn] {
	return func(yield func(Turn) bool) {
		var start time.Duration
		for _, phase := range a.load.Schedule() {
			for i := range int64(math.Round(phase.Rate * phase.Duration.Seconds())) {
				if !yield(a.next(start + time.Duration(float64(i)/phase.Rate*float64(time.Second)))) {
					return
				}
			}
			start += phase.Duration
		}
	}
}

// Redacted returns the account of a scenario's redaction number i. It is among the busiest.
func Redacted(s *scenario.Scenario, i int) uint32 {
	const firstRank = 10
	return Shuffle(s.LoadSeed(), uint64(firstRank+i), s.Network.Accounts)
}
