package model

import "cmp"

// Limits restrain a host. Zero means that one is not set.
type Limits struct {
	// EventsPerSecond slows the reading of the host, and drops nothing.
	EventsPerSecond float64
	// Accounts is how many may come through. Those that turn up after them are held.
	Accounts int64
}

// Unlimited, as a limit that was set, overrides a wider rule.
const Unlimited = -1

// Nobody, as a limit of accounts, holds every new one. It needs Version3.
const Nobody = -2

// Or fills the limits that are not set from a wider rule.
func (l Limits) Or(wider Limits) Limits {
	return Limits{EventsPerSecond: cmp.Or(l.EventsPerSecond, wider.EventsPerSecond), Accounts: cmp.Or(l.Accounts, wider.Accounts)}
}

// InForce has 0 wherever there is no limit.
func (l Limits) InForce() Limits {
	if l.Accounts == Unlimited {
		l.Accounts = 0
	}
	return Limits{EventsPerSecond: max(l.EventsPerSecond, 0), Accounts: l.Accounts}
}

// DomainLimits apply to each host at or under a domain. With no domain they are the default.
type DomainLimits struct {
	Domain string
	Limits Limits
}

// Traffic is what a host sent in some period.
type Traffic struct {
	Events, Bytes int64
	// Late events are from a backlog, and Refused ones were not relayed.
	Late, Refused int64
	NewAccounts   int64
}

// Plus adds a multiple of other.
func (t Traffic) Plus(other Traffic, times int64) Traffic {
	return Traffic{
		Events: t.Events + times*other.Events, Bytes: t.Bytes + times*other.Bytes,
		Late: t.Late + times*other.Late, Refused: t.Refused + times*other.Refused, NewAccounts: t.NewAccounts + times*other.NewAccounts,
	}
}
