package drive

import (
	"context"
	"fmt"
	"net/http"
	"runtime"
	"slices"
	"time"

	"github.com/bluesky-social/indigo/atproto/identity"

	"driftwood.example/driftwood/internal/sim/certs"
	"driftwood.example/driftwood/internal/sim/check"
	"driftwood.example/driftwood/internal/sim/consumer"
	"driftwood.example/driftwood/internal/sim/launch"
	"driftwood.example/driftwood/internal/sim/report"
	"driftwood.example/driftwood/internal/sim/scenario"
	"driftwood.example/driftwood/internal/sim/worker"
)

// judge collects the record of the run, and returns the verdict on it.
func (r *run) judge(ctx context.Context) (*report.Report, error) {
	in := check.Input{
		Scenario: r.asRun(), Crawled: r.crawled.UnixMicro(), Start: r.start.UnixMicro(),
		Disturbed: r.cluster == nil || len(r.strikes) > 0, Redactions: r.redactions,
	}
	for _, strike := range r.strikes {
		in.Strikes = append(in.Strikes, consumer.Span{From: strike.From.UnixMicro(), To: strike.To.UnixMicro()})
	}
	if err := r.settle(ctx, &in); err != nil {
		return nil, err
	}
	if err := r.awaitConsumers(ctx, in.Records); err != nil {
		return nil, err
	}
	r.say("collecting the records")
	drifts, err := ask(ctx, r, r.workers(), func(c *worker.Client) (time.Duration, error) { return c.ResyncClock(ctx) })
	if err != nil {
		return nil, err
	}
	pools, err := ask(ctx, r, r.consumers, func(pool *worker.ConsumersClient) ([]*consumer.Record, error) { return pool.Finish(ctx) })
	if err != nil {
		return nil, err
	}
	if err := r.fetchLedgers(ctx, &in); err != nil {
		return nil, err
	}
	in.Memory = r.meter.bySecond()
	r.judgeHostStatus(ctx, in.Ledger)
	consumers := slices.DeleteFunc(slices.Concat(pools...), func(c *consumer.Record) bool { return r.endedBefore(c.Spec) })
	in.Records = consumers
	r.fetchSyncLines(ctx, &in)
	readers, replays, err := r.replay(ctx, consumers)
	if err != nil {
		return nil, err
	}
	in.Records, in.Outages, in.Censuses = slices.Concat(consumers, readers), r.outages(consumers), r.censuses

	r.say("judging")
	result := r.describe(in, consumers)
	result.Replays, result.ClockDrift = replays, check.Latency(slices.Max(drifts))
	result.Measures = check.Judge(in, &r.findings)
	client := http.Client{Timeout: reachLimit, Transport: &http.Transport{TLSClientConfig: certs.Client()}}
	directory := &identity.BaseDirectory{PLCURL: r.directoryURL(), HTTPClient: client, SkipHandleVerification: true}
	result.Verified = check.VerifySamples(ctx, in, directory, &r.findings)
	result.Usage, result.Violations = r.usage(result.Timeline), r.findings.Violations()
	return result, nil
}

// asRun returns the scenario, with its load cut to the time that it had if it was ended early.
func (r *run) asRun() *scenario.Scenario {
	s := *r.Scenario
	if r.endedEarly() {
		s.Load.Phases = []scenario.Phase{{Duration: min(s.Load.Length(), time.Since(r.start).Truncate(time.Second))}}
	}
	return &s
}

// outages returns the times when the whole relay was down. For one that others stop, that is the first consumer's longest wait.
func (r *run) outages(consumers []*consumer.Record) []consumer.Span {
	var spans []consumer.Span
	for _, strike := range r.strikes {
		if strike.Outage {
			spans = append(spans, consumer.Span{From: strike.From.UnixMicro(), To: strike.To.UnixMicro()})
		}
	}
	witness := consumers[slices.IndexFunc(consumers, func(c *consumer.Record) bool { return c.Spec.Witness })]
	if gap := witness.LongestGap; r.Scenario.Expect.Outage && len(spans) == 0 && gap.To > 0 {
		spans = append(spans, consumer.Span{From: gap.From - witness.Clock, To: gap.To - witness.Clock})
	}
	return spans
}

func (r *run) describe(in check.Input, consumers []*consumer.Record) *report.Report {
	stats := in.Ledger.Stats
	result := &report.Report{
		Scenario: r.Scenario.Name, Seed: r.Scenario.Seed, LoadSeed: r.Scenario.LoadSeed(), Setup: r.setup(),
		LagP99: check.Latency(stats.LagP99), LagMax: check.Latency(stats.LagMax),
		Network: report.Network{
			Connections: stats.Connections, Exports: stats.Exports, ExportBytes: stats.ExportBytes, Lookups: stats.Lookups, RepeatLookups: stats.Repeats,
			MostPolls: stats.MostPolls, MostLookups: stats.MostLookups,
			Exporters: report.GroupExports(in.Ledger, in.Start),
		},
	}
	var frames, bytes int64
	for _, c := range consumers {
		sum := &result.Consumers
		sum.Count++
		sum.Bytes += c.Bytes
		sum.Wire += c.Wire
		sum.Reconnects += max(0, c.Connections-1)
		sum.TooSlow += c.TooSlow
		if c.Ended != "" {
			sum.Refused++
		}
		if c.Spec.Witness {
			frames, bytes = frames+c.Frames, bytes+c.Bytes
		}
	}
	result.MeanFrame = ratio(float64(bytes), frames)
	feed := result.MeanFrame * float64(r.afterLoad.commits-r.beforeLoad.commits)
	result.Crossing = ratio(float64(r.afterLoad.crossed-r.beforeLoad.crossed), int64(feed))
	if limit := r.Scenario.Expect.Crossing; limit > 0 && result.Crossing > limit {
		r.findings.Add(check.Bounds, "%.2f bytes went between zones for each byte of the feed, and the limit is %v", result.Crossing, limit)
	}
	result.Faults = r.reported(r.strikes)
	if r.cluster != nil {
		result.Commands = r.reported(r.cluster.Commands())
	}
	return result
}

func (r *run) reported(strikes []launch.Strike) (faults []report.Fault) {
	for _, s := range strikes {
		faults = append(faults, report.Fault{What: s.What, From: s.From.Sub(r.start).Seconds(), To: s.To.Sub(r.start).Seconds()})
	}
	return faults
}

func (r *run) setup() string {
	text := fmt.Sprintf("%d hosts, %d accounts, %d nodes", r.Scenario.Network.Hosts, r.Scenario.Network.Accounts, len(r.nodes))
	if r.Scenario.Network.TLS {
		text = "TLS, " + text
	}
	switch {
	case r.cluster == nil:
		return text + " started by others"
	case r.cluster.Pinned:
		return fmt.Sprintf("%s pinned to %d of %d cores", text, r.Scenario.Relay.Cores(), runtime.NumCPU())
	}
	return fmt.Sprintf("%s sharing %d cores with the simulator", text, runtime.NumCPU())
}

func (r *run) usage(timeline []check.Window) *report.Usage {
	peaks := r.meter.peaks()
	if slices.Max(peaks) == 0 {
		return nil
	}
	from, to := r.beforeLoad, r.afterLoad
	usage := &report.Usage{
		CPUPerCommit: ratio((to.cpu.all-from.cpu.all)*1e6, to.commits-from.commits),
		CPUPerGB:     ratio((to.cpu.edges-from.cpu.edges)*1e9, to.bytes-from.bytes),
		PeakMemory:   peaks,
	}
	if r.Scenario.Load.Backlog > 0 {
		usage.DrainCPUPerCommit = ratio((from.cpu.all-r.beforeCrawl.cpu.all)*1e6, from.commits)
	}
	for _, w := range timeline {
		usage.Memory = append(usage.Memory, r.meter.largestBetween(r.start.Unix()+int64(w.From), r.start.Unix()+int64(w.To)))
	}
	return usage
}

func ratio(amount float64, count int64) float64 {
	if count <= 0 {
		return 0
	}
	return amount / float64(count)
}
