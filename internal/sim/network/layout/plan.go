package layout

import (
	"cmp"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"driftwood.example/driftwood/internal/sim/scenario"
)

const defaultStrikeLength = 2 * time.Second

// Target is what a strike takes for itself.
type Target uint8

const (
	// Directory strikes run in the directory's part.
	Directory Target = iota
	// Account strikes take one account on a healthy host out of the load.
	Account
	// AccountAndPeer strikes also use a second healthy host in the same part.
	AccountAndPeer
	// Host strikes take a host, whose load goes on.
	Host
	// WholeHost strikes take a host and all its accounts out of the load.
	WholeHost
)

// Strike is one instance of a misbehaviour, with its variant, time and length settled.
type Strike struct {
	scenario.Misbehaviour
	Target Target
	// Round counts the earlier strikes of the same entry and variant.
	Round int
	// Account is the victim, or a struck host's first account. Host is its home.
	Account, Host, Peer uint32
}

// Name returns "kind/variant".
func (s Strike) Name() string { return s.Kind + "/" + s.Variant }

// Plan is the layout with every strike assigned to its victim.
type Plan struct {
	Layout
	Strikes  []Strike
	parts    int
	hosts    map[uint32]Strike
	accounts map[uint32]Strike
}

// NewPlan picks the victims of a scenario that runs in the given number of parts. No two strikes share one.
func NewPlan(s *scenario.Scenario, parts int, target func(name string) Target) (*Plan, error) {
	p := &Plan{Layout: New(s.Network), parts: parts, hosts: map[uint32]Strike{}, accounts: map[uint32]Strike{}}
	for _, m := range s.Misbehaviour {
		variants, count := scenario.Variants[m.Kind], max(1, m.Count)
		if m.Variant != "" {
			variants = []string{m.Variant}
		}
		for i := range count {
			strike := Strike{Misbehaviour: m, Round: i / len(variants)}
			strike.Variant, strike.For = variants[i%len(variants)], cmp.Or(m.For, defaultStrikeLength)
			strike.At += m.Over / time.Duration(count) * time.Duration(i)
			strike.Target = target(strike.Name())
			p.Strikes = append(p.Strikes, strike)
		}
	}
	random := rand.New(rand.NewPCG(s.Seed, 2))
	if err := p.pickHosts(random); err != nil {
		return nil, err
	}
	return p, p.pickAccounts(s, random)
}

// pickHosts spares the largest tenth, so that most of the load stays on healthy hosts and can be timed.
func (p *Plan) pickHosts(random *rand.Rand) error {
	spared := max(1, p.Hosts()/10)
	candidates := random.Perm(p.Hosts() - spared)
	for i := range p.Strikes {
		strike := &p.Strikes[i]
		if strike.Target != Host && strike.Target != WholeHost {
			continue
		}
		if len(candidates) == 0 {
			return fmt.Errorf("misbehaviour %s: network.hosts is too small: each strike takes a host of its own, and the largest tenth are spared", strike.Name())
		}
		strike.Host, candidates = uint32(spared+candidates[0]), candidates[1:]
		strike.Account = p.First(strike.Host)
		p.hosts[strike.Host] = *strike
	}
	return nil
}

func (p *Plan) pickAccounts(s *scenario.Scenario, random *rand.Rand) error {
	healthy := make([][]uint32, p.parts)
	for host := range uint32(p.Hosts()) {
		if _, struck := p.hosts[host]; !struck {
			healthy[p.Part(host)] = append(healthy[p.Part(host)], host)
		}
	}
	// The quietest accounts go first, so that the load keeps its shape.
	rank, webHost := p.Accounts(), uint32(p.Hosts())
	for i := range p.Strikes {
		strike := &p.Strikes[i]
		if strike.Target != Account && strike.Target != AccountAndPeer {
			continue
		}
		for usable := strike.Kind != "web"; !usable; {
			if webHost == p.firstWebHost {
				return fmt.Errorf("misbehaviour %s: network.web_accounts is too small: each strike takes one of its own on a healthy host", strike.Name())
			}
			webHost--
			strike.Account, strike.Host = p.First(webHost), webHost
			_, struck := p.hosts[webHost]
			usable = !struck
		}
		for usable := strike.Kind == "web"; !usable; {
			rank--
			if rank < 0 {
				return fmt.Errorf("misbehaviour %s: network.accounts is too small: each strike takes an account of its own on a healthy host", strike.Name())
			}
			strike.Account = Shuffle(s.LoadSeed(), uint64(rank), p.Accounts())
			strike.Host = p.Home(strike.Account)
			_, struck := p.hosts[strike.Host]
			usable = !struck && !p.IsWeb(strike.Account)
		}
		if strike.Target == AccountAndPeer {
			peers := healthy[p.Part(strike.Host)]
			if len(peers) < 2 {
				return errors.New("misbehaviour " + strike.Name() + ": network.hosts is too small: it needs two healthy hosts in each part")
			}
			home, _ := slices.BinarySearch(peers, strike.Host)
			strike.Peer = peers[(home+1+random.IntN(len(peers)-1))%len(peers)]
		}
		p.accounts[strike.Account] = *strike
	}
	return nil
}

// Part returns the part that runs a host. Hosts are dealt out in turn, so parts get like shares of the load.
func (p *Plan) Part(host uint32) int { return int(host) % p.parts }

// HostFault returns the name of the strike on a host, or "".
func (p *Plan) HostFault(host uint32) string {
	if strike, ok := p.hosts[host]; ok {
		return strike.Name()
	}
	return ""
}

// Free reports whether an account takes part in the load.
func (p *Plan) Free(account uint32) bool {
	_, taken := p.accounts[account]
	return !taken && (len(p.hosts) == 0 || p.hosts[p.Home(account)].Target != WholeHost)
}

// Unborn reports whether an account exists only once its strike has created it.
func (p *Plan) Unborn(account uint32) bool { return p.accounts[account].Variant == "signup" }

// DirectoryTroubled reports whether a lookup may be slow or fail at a time from the start of the load.
// The margin covers the relay's wait before it tries again.
func (p *Plan) DirectoryTroubled() func(time.Duration) bool {
	return p.directoryStruck(10*time.Second, func(s Strike) bool {
		return s.Variant == "slow" || s.Variant == "rate_limit" || s.Variant == "down"
	})
}

// DirectoryUnreachable reports whether a relay may have been without the change feed at a time from the start of the load.
func (p *Plan) DirectoryUnreachable() func(time.Duration) bool {
	const tooSlow = 500 * time.Millisecond
	return p.directoryStruck(2*time.Second, func(s Strike) bool { return s.Variant == "down" || s.Variant == "slow" && s.Delay >= tooSlow })
}

// MovesUnseen reports whether a relay may have gone on relaying meanwhile.
func (p *Plan) MovesUnseen(flowsInOutage bool) func(time.Duration) bool {
	unreachable := p.DirectoryUnreachable()
	return func(at time.Duration) bool { return flowsInOutage && unreachable(at) }
}

// directoryStruck begins each strike early by an event's way to the relay.
func (p *Plan) directoryStruck(after time.Duration, counts func(Strike) bool) func(time.Duration) bool {
	const before = 2 * time.Second
	strikes := slices.DeleteFunc(slices.Clone(p.Strikes), func(s Strike) bool { return s.Target != Directory || !counts(s) })
	return func(at time.Duration) bool {
		return slices.ContainsFunc(strikes, func(s Strike) bool { return at >= s.At-before && at <= s.At+s.For+after })
	}
}
