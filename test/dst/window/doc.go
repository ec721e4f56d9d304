// Package window holds only tests: a seeded simulation of the upkeep of the retention window.
//
// It runs the real state machine, leader's upkeep, stores, rewriter, assembler and placement
// of records, on disks that may be full. Between any two steps of a task, and between any two writes to a
// disk, other work goes on and a store may crash, lose its power or lose its disk. After
// each step the whole window is replayed and compared. A failure names its seed:
//
//	go test ./test/dst/window -first 17 -seeds 1
package window
