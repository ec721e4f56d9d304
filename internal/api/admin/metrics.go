package admin

import (
	"context"
	"net/http"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"driftwood.example/driftwood/internal/api/wire"
	"driftwood.example/driftwood/internal/cluster/control"
)

// statusWait is short, so that a node's own metrics arrive while there is no leader.
const statusWait = 500 * time.Millisecond

// metrics serves the node's own metrics and the cluster's, which every node reports alike.
func (a *api) metrics() http.Handler {
	cluster := prometheus.NewRegistry()
	cluster.MustRegister(clusterGauges{a})
	return promhttp.HandlerFor(prometheus.Gatherers{a.Metrics, cluster}, promhttp.HandlerOpts{ErrorHandling: promhttp.ContinueOnError})
}

type clusterGauges struct{ *api }

// Describe names no metric, since most exist only while there is a leader.
func (clusterGauges) Describe(chan<- *prometheus.Desc) {}

func (g clusterGauges) Collect(out chan<- prometheus.Metric) {
	gauge := func(name, help string, value float64, labels prometheus.Labels) {
		out <- prometheus.MustNewConstMetric(prometheus.NewDesc("driftwood_"+name, help, nil, labels), prometheus.GaugeValue, value)
	}
	caveat, unhealthy := g.Health()
	gauge("healthy", "1 while this node can serve.", oneIf(unhealthy == nil), nil)
	gauge("health_warning", "1 while this node serves with a warning.", oneIf(unhealthy == nil && wire.Serving(caveat).Status != wire.HealthOK), nil)

	ctx, cancel := context.WithTimeout(context.Background(), statusWait)
	defer cancel()
	status, err := control.Call(ctx, g.Control, control.GetStatus, &control.None{})
	gauge("cluster_has_leader", "1 if the leader answered this node. The other cluster gauges are absent if not.", oneIf(err == nil), nil)
	if err != nil {
		return
	}
	c := describeCluster(status)
	gauge("cluster_term", "Rises with each election.", float64(c.Term), nil)
	gauge("cluster_head_seq", "The seq of the newest event.", float64(c.Head), nil)
	gauge("cluster_retention_seconds", "How long events are to be kept.", c.RetentionSeconds, nil)
	gauge("cluster_kept_seconds", "The age of the oldest event.", c.KeptSeconds, nil)
	gauge("cluster_retention_fit_seconds", "How much of the feed the disks would hold; 0 if unknown.", c.FitSeconds, nil)
	gauge("cluster_extents", "Extents in the log.", float64(c.Extents), nil)
	gauge("cluster_extents_under_replicated", "Sealed extents with too few whole copies on live stores.", float64(c.UnderReplicated), nil)
	gauge("cluster_extents_unavailable", "Extents with no whole copy on a live store.", float64(c.Unavailable), nil)
	gauge("cluster_segments", "Segments in the window.", float64(c.Window.Segments), nil)
	gauge("cluster_segments_archived", "Segments that are in the archive.", float64(c.Window.Archived), nil)
	gauge("cluster_segments_missing", "Archived segments that the bucket lacks.", float64(c.Window.Missing), nil)
	gauge("cluster_unrewritten_seconds", "The age of the oldest event that is in no segment.", c.Window.WaitingSeconds, nil)
	gauge("cluster_window_problems", "Failing tasks of rewriting, archiving or erasing.", float64(len(c.Window.Problems)), nil)
	gauge("cluster_redactions_unerased", "Redactions whose bytes are still being erased.", float64(c.Window.Redactions-c.Window.Erased), nil)
	gauge("cluster_backup_interval_seconds", "How often a backup is saved in the bucket; 0 if never.", c.Window.Backups.EverySeconds, nil)
	gauge("cluster_backup_age_seconds", "The age of the newest, or how long the relay has run without one.", c.Window.Backups.AgeSeconds, nil)
	gauge("cluster_accounts", "Accounts on all hosts.", float64(c.Accounts), nil)
	gauge("cluster_accounts_marked", "Accounts that await a check against their host.", float64(c.Marked), nil)
	gauge("cluster_accounts_held", "Accounts that are over their host's limit.", float64(c.Held), nil)
	gauge("cluster_accounts_cut_off", "Accounts whose hosts are offline or throttled.", float64(c.CutOff), nil)
	for name, ranking := range map[string]wire.Ranking{"new_accounts": c.Leaders.NewAccounts, "events": c.Leaders.Events, "bytes": c.Leaders.Bytes} {
		for _, leader := range ranking.Hosts {
			gauge("cluster_host_"+name, "In the last five minutes, for the ten hosts that have the most.", float64(leader.Count), prometheus.Labels{"host": leader.Host})
		}
	}
	gauge("cluster_directory_problem", "1 while the directory's change feed is not being followed.", oneIf(c.DirectoryProblem != ""), nil)
	for _, state := range hostStatuses {
		gauge("cluster_hosts", "Hosts, by status.", float64(status.Hosts[state]), prometheus.Labels{"status": string(state)})
	}
	for _, zone := range c.Zones {
		gauge("cluster_zone_survivable", "1 if the cluster would survive the loss of the zone now.", oneIf(zone.Survivable), prometheus.Labels{"lost_zone": zone.Name})
	}
	var down, full, failing, badClock, degraded float64
	for _, n := range status.Nodes {
		down, full = down+oneIf(n.Down), full+oneIf(n.Full)
		failing, badClock = failing+oneIf(n.Failing), badClock+oneIf(n.BadClock)
		degraded += oneIf(n.Degraded != "" && !n.Down)
	}
	gauge("cluster_nodes", "Members of the cluster.", float64(len(c.Nodes)), nil)
	gauge("cluster_nodes_down", "Members that have not been heard from lately.", down, nil)
	gauge("cluster_nodes_full", "Members whose store takes no more data.", full, nil)
	gauge("cluster_nodes_failing", "Members whose disk has not completed a write for long.", failing, nil)
	gauge("cluster_nodes_degraded", "Members that lag behind their peers.", degraded, nil)
	gauge("cluster_nodes_bad_clock", "Members whose clock disagrees with the proved time.", badClock, nil)
}

func oneIf(holds bool) float64 {
	if holds {
		return 1
	}
	return 0
}
