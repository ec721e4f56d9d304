// Package report holds a run's results, and prints them for people and for grep.
package report

import (
	"driftwood.example/driftwood/internal/sim/check"
)

// Report is the result of one run.
type Report struct {
	Scenario string `json:"scenario"`
	Seed     uint64 `json:"seed"`
	LoadSeed uint64 `json:"load_seed"`
	// Setup says in words what ran where.
	Setup string `json:"setup"`
	check.Measures
	MeanFrame float64 `json:"mean_frame_bytes"`
	// LagP99 and LagMax say how late the generator was.
	LagP99 check.Latency `json:"generator_lag_p99_ms"`
	LagMax check.Latency `json:"generator_lag_max_ms"`
	// ClockDrift is the most that a worker's clock moved against the coordinator's. Latencies may be off by half of it at each end.
	ClockDrift check.Latency `json:"clock_drift_ms"`
	Network    Network       `json:"network"`
	Consumers  Consumers     `json:"consumers"`
	Faults     []Fault       `json:"faults"`
	// Crossing is the bytes between zones during the load, for each byte of the whole feed.
	Crossing float64 `json:"bytes_between_zones_per_feed_byte,omitempty"`
	// Commands are those that the relay needed from an operator.
	Commands []Fault `json:"operator_commands"`
	// Usage is nil if no node could be measured.
	Usage   *Usage   `json:"relay"`
	Replays []Replay `json:"replays"`
	// Verified is the number of commits that indigo's verifier checked.
	Verified   int               `json:"verified_by_indigo"`
	Violations []check.Violation `json:"violations"`
}

// Network is what the relay asked of the hosts and the directory.
type Network struct {
	Connections   int64 `json:"host_connections"`
	Exports       int64 `json:"exports"`
	ExportBytes   int64 `json:"export_bytes"`
	Lookups       int64 `json:"lookups"`
	RepeatLookups int64 `json:"repeat_lookups"`
	MostPolls     int64 `json:"most_polls_in_5m"`
	MostLookups   int64 `json:"most_lookups_in_10s"`

	Exporters []Exporters `json:"exports_by_kind"`
}

// Consumers sums up the consumers.
type Consumers struct {
	Count      int   `json:"count"`
	Bytes      int64 `json:"bytes"`
	Wire       int64 `json:"bytes_before_decompression"`
	Reconnects int   `json:"reconnects"`
	TooSlow    int   `json:"too_slow_errors"`
	Refused    int   `json:"refused_cursors"`
}

// Fault is one fault, in seconds from the start of the load.
type Fault struct {
	What string  `json:"what"`
	From float64 `json:"from"`
	To   float64 `json:"to"`
}

// Usage is what the relay's nodes used.
type Usage struct {
	// CPUPerCommit is in microseconds, over all nodes during the load. DrainCPUPerCommit is the same for the first backlog.
	CPUPerCommit      float64 `json:"cpu_us_per_commit"`
	DrainCPUPerCommit float64 `json:"drain_cpu_us_per_commit"`
	// CPUPerGB is in seconds, over the nodes that serve consumers.
	CPUPerGB float64 `json:"edge_cpu_s_per_gb"`
	// PeakMemory holds the most that each node had resident, in bytes.
	PeakMemory []int64 `json:"peak_memory_bytes"`
	// Memory holds the resident bytes of the largest node in each window of the timeline.
	Memory []int64 `json:"memory_bytes_by_window"`
}

// Replay is one replay of the whole log after the run.
type Replay struct {
	Edge      string        `json:"edge"`
	Events    int64         `json:"events"`
	Rate      float64       `json:"events_per_s"`
	FirstByte check.Latency `json:"first_byte_ms"`
}
