package scenario

import (
	"errors"
	"fmt"
	"slices"
	"strconv"
	"time"
)

// FaultKind is something done to a relay process or its disk.
type FaultKind string

// The kinds of fault.
const (
	Kill           FaultKind = "kill"
	Stop           FaultKind = "stop"
	RollingRestart FaultKind = "rolling_restart"
	Pause          FaultKind = "pause"
	Partition      FaultKind = "partition"
	PartitionIn    FaultKind = "partition_in"
	PartitionOut   FaultKind = "partition_out"
	OldDisk        FaultKind = "old_disk"
	EmptyDisk      FaultKind = "empty_disk"
	FlipByte       FaultKind = "flip_byte"
	FullDisk       FaultKind = "full_disk"
	ClockJump      FaultKind = "clock_jump"
	BucketDown     FaultKind = "bucket_down"
	LongRoute      FaultKind = "long_route"

	LossyLink        FaultKind = "lossy_link"
	NarrowLink       FaultKind = "narrow_link"
	SlowDisk         FaultKind = "slow_disk"
	PartialPartition FaultKind = "partial_partition"
)

// MinJump is the smallest jump of a clock that a relay must notice.
const MinJump = 2 * time.Minute

// FaultKinds lists the kinds of fault that can be drawn: all but ClockJump, BucketDown and LongRoute, which need a special relay.
var FaultKinds = []FaultKind{Kill, Stop, RollingRestart, Pause, Partition, PartitionIn, PartitionOut, OldDisk, EmptyDisk, FlipByte, FullDisk, LossyLink, NarrowLink, SlowDisk, PartialPartition}

// Cuts reports whether the fault cuts or slows links between nodes.
func (k FaultKind) Cuts() bool {
	return slices.Contains([]FaultKind{Partition, PartitionIn, PartitionOut, LossyLink, NarrowLink, LongRoute, PartialPartition}, k)
}

// Degrades reports whether the fault leaves its nodes running and in touch, but working badly.
func (k FaultKind) Degrades() bool {
	return k == LossyLink || k == NarrowLink || k == LongRoute || k == SlowDisk || k == PartialPartition
}

// Destroys reports whether the fault takes away one copy of some data.
func (k FaultKind) Destroys() bool { return k == OldDisk || k == EmptyDisk || k == FlipByte }

// Targets of a fault, besides a node's number and a role.
const (
	Leader    = "leader"
	NotLeader = "follower" // in Raft's sense: another sequencer than the leader
	AnyNode   = "any"
	AllNodes  = "all"
)

// AnotherZone, as a fault's zone, is any with a store but the last that was struck.
const AnotherZone = "another"

// Fault is one scheduled fault. Faults may overlap.
type Fault struct {
	Kind FaultKind `yaml:"kind"`
	// Target is leader, follower, any, all, a role or a node's number. Empty means any.
	Target string        `yaml:"target"`
	At     time.Duration `yaml:"at"`
	For    time.Duration `yaml:"for"`
	// Zone takes the place of Target: a zone's name, leader or another. All its nodes are struck at once.
	Zone string `yaml:"zone"`
	// Followers takes the place of Target too: the numbers of some in relay.followers.
	Followers []int `yaml:"followers"`
	// By is how far a clock jumps, which may be negative, or how much a round trip grows.
	By time.Duration `yaml:"by"`
	// Rate is the bytes a second that a narrow link carries each way. Zero means 100 Mbit/s.
	Rate Bytes `yaml:"rate"`
	// Named demands that the relay's health names a degraded node.
	Named bool `yaml:"named"`
	// Harmless demands that the victims stay healthy.
	Harmless bool `yaml:"harmless"`
}

// RandomFaults draws faults from the scenario's seed, one after another, until the load ends.
type RandomFaults struct {
	// From is when the first gap begins.
	From time.Duration `yaml:"from"`
	// Gap is the mean time from a recovery to the next fault. Zero draws none.
	Gap time.Duration `yaml:"gap"`
	// For is the mean length of a fault.
	For time.Duration `yaml:"for"`
	// Kinds to draw from. Empty means all.
	Kinds []FaultKind `yaml:"kinds"`
	// KillAll is the share of faults that kill every node at once.
	KillAll float64 `yaml:"kill_all"`
	// Second is the share of faults whose recovery is hit by another kill or pause.
	Second float64 `yaml:"second"`
}

// Drawable returns the kinds that can be drawn, and none if no faults are drawn.
func (r RandomFaults) Drawable() []FaultKind {
	switch {
	case r.Gap == 0:
		return nil
	case len(r.Kinds) == 0:
		return FaultKinds
	}
	return r.Kinds
}

// HasFaults reports whether anything is struck.
func (r Run) HasFaults() bool { return len(r.Faults)+len(r.RandomFaults.Drawable()) > 0 }

// PossibleFaults returns the kinds of fault that the cluster can meet.
func (r Run) PossibleFaults() []FaultKind {
	kinds := slices.Clone(r.RandomFaults.Drawable())
	for _, fault := range r.Faults {
		if fault.Followers == nil {
			kinds = append(kinds, fault.Kind)
		}
	}
	return kinds
}

func (s *Scenario) validateFaults() error {
	nodes := len(s.Relay.EachNode())
	errs := []error{
		within("random_faults.from", s.RandomFaults.From, 0, s.Load.Length()),
		within("random_faults.gap", s.RandomFaults.Gap, 0, maxDuration),
		within("random_faults.for", s.RandomFaults.For, time.Millisecond, maxDuration),
		within("random_faults.kill_all", s.RandomFaults.KillAll, 0, 1),
		within("random_faults.second", s.RandomFaults.Second, 0, 1),
	}
	for _, kind := range s.RandomFaults.Kinds {
		errs = append(errs, oneOf("random_faults.kinds", kind, FaultKinds))
	}
	for i, fault := range s.Faults {
		errs = append(errs, fault.validate(fmt.Sprintf("faults[%d].", i), nodes, s.Load.Length()))
		if zones := s.Relay.Zones(); fault.Zone != "" && (len(zones) < 3 || fault.Target != "" || fault.Kind == PartialPartition) {
			errs = append(errs, fmt.Errorf("faults[%d].zone needs three zones, no target, and another kind than %s", i, PartialPartition))
		} else if fault.Zone != "" {
			errs = append(errs, oneOf(fmt.Sprintf("faults[%d].zone", i), fault.Zone, append(zones, Leader, AnotherZone)))
		}
	}
	for _, kind := range s.PossibleFaults() {
		if kind == BucketDown && !s.Relay.Bucket {
			errs = append(errs, fmt.Errorf("the fault %s needs relay.bucket", kind))
		}
		if nodes < 3 && (kind.Cuts() || kind.Destroys()) {
			errs = append(errs, fmt.Errorf("the fault %s needs a cluster of three nodes or more", kind))
		}
	}
	return errors.Join(errs...)
}

func (f Fault) validate(name string, nodes int, length time.Duration) error {
	errs := []error{oneOf(name+"kind", f.Kind, append(slices.Clip(FaultKinds), ClockJump, BucketDown, LongRoute)), within(name+"at", f.At, 0, length), within(name+"for", f.For, 0, maxDuration)}
	if (f.Named || f.Harmless) && (!f.Kind.Degrades() || f.Target == AllNodes) {
		errs = append(errs, fmt.Errorf("%snamed needs a fault that degrades some of the nodes, and so does harmless", name))
	}
	if f.Kind == LongRoute {
		errs = append(errs, within(name+"by", f.By, time.Millisecond, 10*time.Second))
	}
	if f.Kind == ClockJump {
		errs = append(errs, within(name+"by, without its sign,", f.By.Abs(), MinJump, maxDuration))
	}
	if number, err := strconv.Atoi(f.Target); err == nil {
		errs = append(errs, within(name+"target", number, 0, nodes-1))
	} else if f.Target != "" {
		errs = append(errs, oneOf(name+"target", f.Target, append([]string{Leader, NotLeader, AnyNode, AllNodes}, Roles...)))
	}
	if f.Target == AllNodes && f.Kind.Destroys() {
		errs = append(errs, fmt.Errorf("%skind %s on all nodes would destroy every copy", name, f.Kind))
	}
	return errors.Join(errs...)
}
