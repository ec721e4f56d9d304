package model

import "time"

// Throttle is why a host's events wait. Zero means that they do not.
type Throttle uint8

// The causes from ThrottleBusy on are shared by all of a node's hosts.
const (
	ThrottleRate Throttle = iota + 1
	ThrottleQuota
	ThrottleDirectory
	ThrottleMemory
	ThrottleBusy
	ThrottleConsumers
	ThrottleRoom
)

var throttles = map[Throttle]string{
	ThrottleRate:      "it sends more events a second than its limit",
	ThrottleQuota:     "it has used its share of the stores' room",
	ThrottleDirectory: "too many of its events wait for the directory",
	ThrottleMemory:    "memory is short, and it holds much of it",
	ThrottleBusy:      "the relay is busy, and it sends more than its fair share",
	ThrottleConsumers: "it sends faster than most consumers can follow",
	ThrottleRoom:      "it sends faster than the stores free room",
}

func (t Throttle) String() string { return throttles[t] }

// Shared reports whether the cause is the relay's load, and not the host's alone.
func (t Throttle) Shared() bool { return t >= ThrottleBusy }

// Following is who the feed is for, and from.
type Following struct {
	Consumers int
	// Delay is how long events wait for the live consumers.
	Delay time.Duration
	// Slip is how long they wait for the slowest that a drain heeds.
	Slip time.Duration `cbor:",omitempty"`
	// Few is the part of Delay that only a minority has.
	Few time.Duration `cbor:",omitempty"`
	// Accounts counts those of all hosts.
	Accounts int64
}

// Common leaves out the delay that only a minority has.
func (f Following) Common() Following {
	f.Delay, f.Few = f.Delay-f.Few, 0
	return f
}

// Slipping is the Delay for which that of the slowest consumers counts. It is discounted while it is short.
func Slipping(delay time.Duration) time.Duration { return max(delay/4, delay-270*time.Millisecond) }
