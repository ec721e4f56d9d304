// Package explain tells an operator why an account or host is or is not coming
// through, and what happens next. It does no I/O.
package explain

import (
	"fmt"
	"time"

	"github.com/dustin/go-humanize"

	"driftwood.example/driftwood/internal/api/wire"
	"driftwood.example/driftwood/internal/atproto/tid"
	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
)

// Evidence is what the relay knows of a host and of itself.
type Evidence struct {
	Now      time.Time
	HostName string
	Host     *control.HostInfo // nil if unknown
	Repair   *wire.Repair      // of the account in question, if any
	// Accounts is the first page of the host's, with which a takedown of the host begins. It is only fetched to explain the host.
	Accounts []model.Account
	// Mismatches are those that ingest has now of the account in question, or else of the host's accounts.
	Mismatches control.Mismatches
	// Foreign counts the host's commits of other hosts' accounts.
	Foreign control.Mismatches
	// Redacted is when the account was last redacted, if ever. It is only looked up for one that is taken down.
	Redacted time.Time
	// Debt is the account's.
	Debt model.Debt
	// HostRev is the account's newest rev as its host gives it, or 0.
	HostRev        tid.TID
	Policy         control.Policy
	HeartbeatReply control.HeartbeatReply
	View           *model.View
}

// verdict is the first thing that stands in the way, or that nothing does.
type verdict struct {
	grade       grade
	state, next string
}

type grade int

const (
	stopped grade = iota
	delayed
	flowing
)

func (v verdict) explain(subject string, f facts) wire.Explanation {
	return wire.Explanation{Subject: subject, Flowing: v.grade == flowing, Delayed: v.grade == delayed, State: v.state, Next: v.next, Facts: append([]wire.Fact{}, f...)}
}

type facts []wire.Fact

func (f *facts) add(holds bool, name, format string, args ...any) {
	if holds {
		*f = append(*f, wire.Fact{Name: name, Value: fmt.Sprintf(format, args...)})
	}
}

func (e Evidence) when(t time.Time) string { return humanize.RelTime(t, e.Now, "ago", "from now") }
