package access

import (
	"context"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/system/wait"
)

const (
	reportInterval = 2 * time.Second
	// reportTime is less than a request can wait for its usage.
	reportTime = time.Second
)

// reporter tells the leader what a gate has charged. It keeps each sheet until that is saved, so a new leader misses none, and takes none twice.
type reporter struct {
	gate    *Gate
	process uint64
	sheets  []control.UsageSheet
	// last is the number of the newest sheet, and taken of the newest that the leader has.
	last, taken uint64
	// forgotten is the usage of accounts that went idle while no sheet could be made.
	forgotten map[string]model.Usage
}

func newReporter(g *Gate) reporter {
	return reporter{gate: g, process: rand.Uint64(), forgotten: map[string]model.Usage{}}
}

func (r *reporter) run(ctx context.Context) {
	for due := time.After(wait.UntilTick(reportInterval)); ; {
		select {
		case <-r.gate.asking:
			r.report(ctx, control.UsageReport{})
		case <-due:
			r.gate.findLapsed()
			r.report(ctx, control.UsageReport{Whole: true})
			due = time.After(wait.UntilTick(reportInterval))
		case <-ctx.Done():
			r.report(context.WithoutCancel(ctx), control.UsageReport{Whole: true, Last: true})
			return
		}
	}
}

func (r *reporter) report(ctx context.Context, report control.UsageReport) {
	leader := r.gate.config.Control
	asked, answered := r.gather(&report)
	defer close(answered)
	if _, led := leader.LastReply(); !led || len(asked)+len(r.sheets) == 0 {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, reportTime)
	defer cancel()
	reply, err := r.send(ctx, &report)
	if err == nil && reply.Taken < r.last { // it is a new leader
		reply, err = r.send(ctx, &report)
	}
	if err != nil || reply.Taken < r.last || len(reply.Payers) != len(asked) {
		return
	}
	now := time.Now()
	for i, a := range asked {
		a.note(reply.Day, reply.Payers[i], now)
	}
	if report.Whole {
		r.gate.trim(asked, reply.Payers)
	}
	r.gate.anonymous.note(reply.Day, control.PayerUsage{Usage: reply.Anonymous}, now)
}

func (r *reporter) send(ctx context.Context, report *control.UsageReport) (*control.UsageReply, error) {
	sent := *report // a call that is given up may still be reading it
	sent.Node, sent.Process, sent.Oldest = r.gate.config.Self, r.process, r.last+1-uint64(len(r.sheets))
	sent.Sheets = slices.DeleteFunc(slices.Clone(r.sheets), func(s control.UsageSheet) bool { return s.Number <= r.taken })
	reply, err := control.Call(ctx, r.gate.config.Control, control.ReportUsage, &sent)
	if err == nil {
		r.taken = reply.Taken
		r.sheets = slices.DeleteFunc(r.sheets, func(s control.UsageSheet) bool { return s.Number <= reply.Saved })
	}
	return reply, err
}

// gather returns the accounts that the report asks about, and what to close after it.
func (r *reporter) gather(report *control.UsageReport) (asked []*account, answered chan struct{}) {
	g := r.gate
	g.mu.Lock()
	defer g.mu.Unlock()
	asked, answered = g.asked, g.answered
	g.asked, g.answered = nil, make(chan struct{})
	if report.Whole {
		asked = r.sweep(time.Now())
	}
	report.Asked = make([]control.Connections, len(asked))
	for i, a := range asked {
		report.Asked[i] = control.Connections{Payer: a.payer, Count: a.connections.Load()}
	}
	return asked, answered
}

// sweep forgets the idle accounts, and returns those whose usage matters. It makes a sheet only if the leader has the last, so none pile up.
func (r *reporter) sweep(now time.Time) (spanning []*account) {
	g, makesSheet := r.gate, r.taken == r.last
	var lines []control.UsageLine
	for payer, a := range g.accounts {
		s := a.state()
		idle := a.passes == 0 && now.Sub(a.left) > idleFor && now.After(s.pace.all)
		if idle {
			delete(g.accounts, payer)
		} else if s.span() {
			spanning = append(spanning, a)
		}
		if makesSheet {
			lines = appendUsed(lines, payer, a.takeUnreported())
		} else if idle {
			r.forgotten[billed(payer)] = r.forgotten[billed(payer)].Plus(a.takeUnreported())
		}
	}
	if !makesSheet {
		return spanning
	}
	for payer, used := range r.forgotten {
		lines = appendUsed(lines, payer, used)
	}
	clear(r.forgotten)
	g.anonymous.takeUnreported()
	if len(lines) > 0 {
		r.last++
		r.sheets = append(r.sheets, control.UsageSheet{Number: r.last, Lines: lines})
	}
	return spanning
}

func appendUsed(lines []control.UsageLine, payer string, used model.Usage) []control.UsageLine {
	if used == (model.Usage{}) {
		return lines
	}
	return append(lines, control.UsageLine{Payer: payer, Usage: used})
}

// billed is the name under which a payer's usage is kept. No key's name has a slash.
func billed(payer string) string {
	if strings.Contains(payer, "/") {
		return model.Anonymous
	}
	return payer
}
