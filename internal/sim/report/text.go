package report

import (
	"fmt"
	"io"
	"slices"
	"strings"
	"text/tabwriter"

	"driftwood.example/driftwood/internal/sim/check"
)

// WriteText prints the timeline, then one line for each figure, then the verdict, and for a clean run with a backlog the capacity.
func (r *Report) WriteText(w io.Writer) error {
	var text strings.Builder
	line := func(format string, args ...any) { fmt.Fprintf(&text, format+"\n", args...) }
	r.writeTimeline(&text)
	line("scenario: %s, seed %d, load seed %d: %s", r.Scenario, r.Seed, r.LoadSeed, r.Setup)
	line("events: %d delivered, %d commits, %d of them untimed, %d resyncs, %d verified by indigo", r.Events, r.Commits, r.Untimed, r.Resyncs, r.Verified)
	n, c := r.Network, r.Consumers
	line("network: %d host connections, %d exports of %.0f MB, %d lookups, %d repeated", n.Connections, n.Exports, megabytes(n.ExportBytes), n.Lookups, n.RepeatLookups)
	line("directory: at most %d requests for /export in five minutes, and %d lookups in ten seconds", n.MostPolls, n.MostLookups)
	for _, group := range n.Exporters {
		line("exports: %v", group)
	}
	line("consumers: %d took %.2f GB as %.2f GB, %d reconnects, %d ConsumerTooSlow, %d refused cursors", c.Count, float64(c.Bytes)/1e9, float64(c.Wire)/1e9, c.Reconnects, c.TooSlow, c.Refused)
	line("faults: %d", len(r.Faults))
	for i, command := range r.Commands {
		line("operator: command %d of %d: %s at %.0f s", i+1, len(r.Commands), command.What, command.From)
	}
	line("clock drift: %v", r.ClockDrift)
	line("generator lag: p99 %v, max %v", r.LagP99, r.LagMax)
	line("mean frame: %.0f bytes", r.MeanFrame)
	if r.Crossing > 0 {
		line("between zones: %.2f bytes for each byte of feed", r.Crossing)
	}
	line("offered: %.0f commits/s", r.Offered)
	line("delivered: %.0f commits/s", r.Delivered)
	if len(r.Stragglers) > 1 {
		s := r.Stragglers[0]
		line("slowest consumer: %s at %s, on %s: behind the first by p99 %v, max %v", s.Name, s.Worker, s.Edge, s.P99, s.Max)
		line("first receipt: p50 %v, p99 %v", r.First.P50, r.First.P99)
	}
	for i, l := range []check.Latencies{r.All, r.Small} {
		if name := []string{"latency", "small-host latency"}[i]; l.Receipts > 0 {
			line("%s: p50 %v, p99 %v, worst-10s p99 %v (from %d s)", name, l.P50, l.P99, l.WorstP99, l.WorstAt)
		}
	}
	for _, c := range r.Classes {
		if c.LiveAfter > 0 {
			line("class %s: live again after %v", c.Name, c.LiveAfter)
		} else if len(r.Classes) > 1 && c.Receipts > 0 {
			line("class %s: p50 %v, p99 %v, worst 10 s %v, in %d receipts", c.Name, c.P50, c.P99, c.WorstP99, c.Receipts)
		}
	}
	for _, d := range r.Drains {
		connected := "not seen"
		if d.AllConnected >= 0 {
			connected = fmt.Sprintf("%.2f s", d.AllConnected)
		}
		line("backlog at %.0f s: first event %.2f s, all hosts connected %s, caught up %.2f s, caught-up hosts' worst-10s p99 %v", d.At, d.FirstEvent, connected, d.CaughtUp, orDash(d.MeanwhileP99))
		line("drain: %d commits, %.0f commits/s overall, %.0f commits/s steady", d.Commits, d.Rate, d.SteadyRate)
		if d.LagMax > 0 && len(r.Stragglers) > 1 {
			line("consumers behind the first meanwhile: p50 %v, p99 %v, max %v", d.LagP50, d.LagP99, d.LagMax)
		}
	}
	if len(r.CatchUps) > 0 {
		c := r.CatchUps[0]
		line("catch-up: slowest of %d is %s: %d events in %.1f s, %.0f events/s, first event %v, reached the head under load: %t",
			len(r.CatchUps), c.Name, c.Events, c.Seconds, c.Rate, c.FirstEvent, c.Reached)
	}
	for _, replay := range r.Replays {
		line("replay: %.0f events/s, first byte %v (%d events from %s)", replay.Rate, replay.FirstByte, replay.Events, replay.Edge)
	}
	if u := r.Usage; u != nil {
		if u.DrainCPUPerCommit > 0 {
			line("drain cpu: %.1f us/commit", u.DrainCPUPerCommit)
		}
		line("relay cpu: %.1f us/commit, %.2f s/GB delivered on edges", u.CPUPerCommit, u.CPUPerGB)
		line("peak memory: %.0f MB in the largest of %d nodes", megabytes(slices.Max(u.PeakMemory)), len(u.PeakMemory))
	}
	for _, v := range r.Violations {
		line("violation: %s: %d\n    %s", v.Rule, v.Count, strings.Join(v.Examples, "\n    "))
		if len(v.Troubles) > 0 {
			line("    by trouble: %s", strings.TrimPrefix(fmt.Sprint(v.Troubles), "map"))
		}
	}
	if len(r.Violations) == 0 {
		line("checker: clean")
	} else {
		line("checker: FAILED")
	}
	if len(r.Violations) == 0 && r.Usage != nil && r.Usage.DrainCPUPerCommit > 0 {
		line("capacity: %.0f commits/s at %.1f us/commit", r.Drains[0].SteadyRate, r.Usage.DrainCPUPerCommit)
	}
	_, err := io.WriteString(w, text.String())
	return err
}

func (r *Report) writeTimeline(text *strings.Builder) {
	table := tabwriter.NewWriter(text, 0, 0, 2, ' ', tabwriter.AlignRight)
	fmt.Fprintln(table, "\nseconds\toffered/s\tdelivered/s\tp50\tp99\tsmall p99\tfirst p99\tlag p99\tmemory\t  faults")
	for i, w := range r.Timeline {
		var faults []string
		for _, f := range r.Faults {
			if f.From < float64(w.To) && f.To >= float64(w.From) {
				faults = append(faults, f.What)
			}
		}
		memory := "-"
		if r.Usage != nil {
			memory = fmt.Sprintf("%.0f MB", megabytes(r.Usage.Memory[i]))
		}
		fmt.Fprintf(table, "%d-%d\t%.0f\t%.0f\t%v\t%v\t%v\t%v\t%v\t%s\t  %s\n", w.From, w.To, w.Offered, w.Delivered,
			orDash(w.P50), orDash(w.P99), orDash(w.SmallP99), orDash(w.FirstP99), orDash(w.LagP99), memory, strings.Join(faults, "; "))
	}
	fmt.Fprintln(table)
	table.Flush()
}

// orDash shows that no commit was timed.
func orDash(l check.Latency) string {
	if l == 0 {
		return "-"
	}
	return l.String()
}

func megabytes(n int64) float64 { return float64(n) / 1e6 }
