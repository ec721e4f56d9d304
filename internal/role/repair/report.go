package repair

import (
	"slices"
	"strings"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"driftwood.example/driftwood/internal/cluster/model"
)

// maxListed bounds the postponed accounts that Jobs returns.
const maxListed = 1000

// Stage is what is being done about a marked account.
type Stage string

const (
	Asking           Stage = "asking the host"
	Waiting          Stage = "waiting for the host's stream to catch up"
	Queued           Stage = "waiting to fetch the repository"
	AccountOverTotal Stage = "waiting, since the account's exports have been too large"
	HostOverTotal    Stage = "waiting, since the exports of its host or domain have been too many"
	Fetching         Stage = "fetching the repository"
	Postponed        Stage = "waiting to try again"
)

// Job describes the repair of one account.
type Job struct {
	DID, Host string
	Stage     Stage
	Fetched   int64 // bytes
	Attempts  int   // earlier ones in this spell of trouble
	LastError string
	NextTry   time.Time // if Postponed; a new event can bring it forward
}

// Jobs lists the repairs under way, and then those most recently postponed.
func (r *Repairer) Jobs() []Job {
	var jobs []Job
	for _, h := range r.watched() {
		h.mu.Lock()
		for _, j := range h.jobs {
			jobs = append(jobs, j.describe())
		}
		h.mu.Unlock()
	}
	slices.SortFunc(jobs, func(a, b Job) int { return strings.Compare(a.DID, b.DID) })
	limit := len(jobs) + maxListed
	for _, key := range slices.Backward(r.attempts.Keys()) {
		if job, ok := r.Job(key.host, key.did); ok && job.Stage == Postponed && len(jobs) < limit {
			jobs = append(jobs, job)
		}
	}
	return jobs
}

// Job describes the repair of an account at a host, if one is under way or postponed.
func (r *Repairer) Job(id model.HostID, did string) (Job, bool) {
	h := r.host(id)
	if h == nil {
		return Job{}, false
	}
	if j := h.job(did); j != nil {
		return j.describe(), true
	}
	past := h.attemptsOf(did)
	job := Job{DID: did, Host: h.name, Stage: Postponed, Attempts: past.Repeats, LastError: past.Problem, NextTry: past.NextTry}
	// One that is long overdue lost its mark some other way, or its host is down.
	return job, past.Problem != "" && time.Since(past.NextTry) <= time.Minute
}

func (j *job) describe() Job {
	past := j.attemptsOf(j.did)
	return Job{DID: j.did, Host: j.name, Stage: j.stage.Load().(Stage), Fetched: j.fetched.Load(), Attempts: past.Repeats, LastError: past.Problem}
}

type metrics struct {
	checks                      *prometheus.CounterVec
	probes, sweeps, exportBytes prometheus.Counter
	jobs                        prometheus.Gauge
}

func newMetrics(registry prometheus.Registerer) metrics {
	factory := promauto.With(registry)
	counter := func(name, help string) prometheus.Counter {
		return factory.NewCounter(prometheus.CounterOpts{Name: name, Help: help})
	}
	return metrics{
		checks: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "driftwood_repair_checks_total", Help: "Checks of marked accounts, by outcome.",
		}, []string{"outcome"}),
		probes:      counter("driftwood_repair_probes_total", "Silent streams that were dialled again, to find their end."),
		sweeps:      counter("driftwood_repair_sweeps_total", "Comparisons of a host's list of repositories with ours."),
		exportBytes: counter("driftwood_repair_export_bytes_total", "Bytes of repositories fetched."),
		jobs: factory.NewGauge(prometheus.GaugeOpts{
			Name: "driftwood_repair_jobs", Help: "Accounts that are being checked or fetched.",
		}),
	}
}
