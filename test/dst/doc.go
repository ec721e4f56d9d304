// Package dst holds only tests: a seeded, deterministic simulation of a cluster.
//
// It runs the real consensus core and log, the sequencer's state machine and fence, the
// writer's placement of extents and the stores' files, in one goroutine, over
// simulated messages, clocks and disks. Hosts, the directory, ingest and the leader's tasks are
// small stand-ins. In the planned runs, the leader's real planning decides who is down or lags, who
// votes, who reads each host and where copies go. The runs with a crowd add 28,000 hosts, the real queue of hosts,
// and costs for cores, dials and disks. Package accounts has the faults of hosts, and
// package window the segments. A failure prints its seed, which repeats it exactly:
//
//	go test ./test/dst -run Seeds -first 17 -seeds 1 -events
//
// Raise -seeds for a longer search.
package dst
