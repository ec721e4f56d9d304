package scenario

import (
	"errors"
	"time"
)

// StrangerKinds are hosts and clients from outside the network, whose events and requests nobody waits for.
var StrangerKinds = []string{"slow_frames", "unfinished_frame", "unfinished_fragments", "dead_web", "idle_host", "no_body", "hang_up", "expired_cursor"}

// Stranger is Count hosts or clients that behave alike, from At to the end of the load.
type Stranger struct {
	Kind  string        `yaml:"kind"`
	Count int           `yaml:"count"`
	At    time.Duration `yaml:"at"`
	// Size is that of a host's frames, and Rate the bytes that a slow one sends in a second.
	Size Bytes `yaml:"size"`
	Rate Bytes `yaml:"rate"`
}

func (g Stranger) validate(s *Scenario) error {
	errs := []error{
		oneOf("kind", g.Kind, StrangerKinds), within("count", g.Count, 1, 60_000),
		within("at", g.At, 0, s.Load.Length()), within("size", g.Size, 0, 5_000_000),
	}
	if g.Kind == "slow_frames" {
		errs = append(errs, within("rate", g.Rate, 1, 1<<30))
	}
	if s.Network.TLS {
		errs = append(errs, errors.New("strangers speak no TLS: turn network.tls off"))
	}
	return errors.Join(errs...)
}
