package sequencer

import (
	"time"

	"driftwood.example/driftwood/internal/system/clock"
)

// clockSetting is the cluster's time at a moment of the leader's monotonic clock.
type clockSetting struct{ cluster, local time.Time }

func (o *leadership) setClock() error {
	now := time.Now()
	o.clock.Store(&clockSetting{o.contacts.Time(clock.Now(), now), now})
	return nil
}

// now dates commands, and so events and jumps. No single wall clock can make it leap.
func (o *leadership) now() time.Time {
	set := o.clock.Load()
	return set.cluster.Add(time.Since(set.local)).UTC()
}
