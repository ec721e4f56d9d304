package main

import (
	"fmt"
	"net/url"
	"strings"
	"time"

	"driftwood.example/driftwood/internal/sim/scenario"
)

// scenarioFlags name a scenario and change it. Every network part needs the same ones as its coordinator.
type scenarioFlags struct {
	Scenario string         `arg:"" type:"existingfile" help:"A scenario file."`
	Rate     *float64       `help:"Commits a second, in place of the scenario's."`
	Duration *time.Duration `help:"Length of the load, in place of the scenario's."`
	Backlog  *int           `help:"Commits that exist before the run, in place of the scenario's."`
	Seed     *uint64        `help:"Seed, in place of the scenario's."`
	LoadSeed *uint64        `help:"Seed of the load alone, which leaves the identities as they are."`
	WorstP99 *time.Duration `name:"worst-p99" help:"Limit on the worst 10 s, in place of the scenario's."`
	TLS      *bool          `name:"tls" negatable:"" help:"Whether to use TLS, in place of the scenario's choice."`
}

func (f scenarioFlags) read() (*scenario.Scenario, error) {
	s, err := scenario.ReadFile(f.Scenario)
	if err != nil {
		return nil, err
	}
	if len(s.Load.Phases) > 0 && (f.Rate != nil || f.Duration != nil) {
		return nil, fmt.Errorf("%s has load.phases, so --rate and --duration do not apply; edit a copy of it", f.Scenario)
	}
	override(&s.Load.Rate, f.Rate)
	override(&s.Load.Duration, f.Duration)
	override(&s.Load.Backlog, f.Backlog)
	override(&s.Network.TLS, f.TLS)
	override(&s.Expect.WorstP99, f.WorstP99)
	override(&s.Load.Seed, f.LoadSeed)
	override(&s.Seed, f.Seed)
	return s, s.Validate()
}

func override[T any](field, flag *T) {
	if flag != nil {
		*field = *flag
	}
}

// args returns the arguments that make another process read the same scenario as s.
func (f scenarioFlags) args(s *scenario.Scenario) []string {
	args := []string{f.Scenario, fmt.Sprint("--seed=", s.Seed), fmt.Sprint("--load-seed=", s.Load.Seed), fmt.Sprint("--backlog=", s.Load.Backlog), fmt.Sprint("--tls=", s.Network.TLS)}
	if len(s.Load.Phases) == 0 {
		args = append(args, fmt.Sprint("--rate=", s.Load.Rate), fmt.Sprint("--duration=", s.Load.Duration))
	}
	return args
}

// relayURLs turns addresses as people type them into http or https URLs with no path.
func relayURLs(addresses []string) ([]string, error) {
	schemes := map[string]string{"http": "http", "ws": "http", "https": "https", "wss": "https"}
	var urls []string
	for _, address := range addresses {
		address = strings.TrimSpace(address)
		if !strings.Contains(address, "://") {
			address = "http://" + address
		}
		parsed, err := url.Parse(address)
		if err != nil || schemes[parsed.Scheme] == "" || parsed.Host == "" {
			return nil, fmt.Errorf("%q is not a relay's address, such as http://127.0.0.1:2470", address)
		}
		urls = append(urls, schemes[parsed.Scheme]+"://"+parsed.Host)
	}
	return urls, nil
}
