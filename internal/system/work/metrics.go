package work

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"
)

var names = [classes]string{Live: "live", Send: "send", Courier: "courier", Verify: "verify", Dial: "dial", Greet: "greet", Admit: "admit", Rejoin: "rejoin", Upkeep: "upkeep", Replay: "replay"}

// Register adds the gate's metrics.
func Register(metrics prometheus.Registerer) {
	for class, label := range names {
		count := func(name, help string, total *time.Duration) {
			metrics.MustRegister(prometheus.NewCounterFunc(prometheus.CounterOpts{Name: name, Help: help, ConstLabels: prometheus.Labels{"class": label}}, func() float64 {
				process.mu.Lock()
				defer process.mu.Unlock()
				return total.Seconds()
			}))
		}
		count("driftwood_work_seconds_total", "Time that heavy jobs have had a core.", &process.held[class])
		count("driftwood_work_wait_seconds_total", "Time during which some of them waited for one.", &process.waited[class])
	}
}
