package scenario

import (
	"errors"
	"fmt"
	"slices"
	"time"
)

// Follower is one process outside the cluster, which reads it with a key.
type Follower struct {
	// Behind is the number of the earlier follower that it reads. Without it, it reads the cluster's edges, as through a balancer.
	Behind    *int          `yaml:"behind"`
	RoundTrip time.Duration `yaml:"round_trip"`
	Cores     int           `yaml:"cores"`
	Flags     []string      `yaml:"flags"`
}

// Where a group of consumers may connect. By default that is everywhere.
const (
	OnCluster   = "cluster"
	OnFollowers = "followers"
)

// Choose returns the URLs at which the group may connect, of all edges' and then all followers'.
func (g ConsumerGroup) Choose(urls []string, followers int) []string {
	switch g.On {
	case OnCluster:
		return urls[:len(urls)-followers]
	case OnFollowers:
		return urls[len(urls)-followers:]
	}
	return urls
}

func (s *Scenario) validateFollowers() error {
	var errs []error
	count := len(s.Relay.Followers)
	for i, f := range s.Relay.Followers {
		name := fmt.Sprintf("relay.followers[%d].", i)
		errs = append(errs, within(name+"round_trip", f.RoundTrip, 0, time.Second), within(name+"cores", f.Cores, 0, 1024))
		if f.Behind != nil && (*f.Behind < 0 || *f.Behind >= i) {
			errs = append(errs, fmt.Errorf("%sbehind must be the number of an earlier follower", name))
		}
	}
	for i, g := range s.Consumers {
		if g.On != "" && count == 0 {
			errs = append(errs, fmt.Errorf("consumers[%d].on needs relay.followers", i))
		} else if g.On != "" {
			errs = append(errs, oneOf(fmt.Sprintf("consumers[%d].on", i), g.On, []string{OnCluster, OnFollowers}))
		}
	}
	for i, f := range s.Faults {
		if f.Followers == nil {
			continue
		}
		errs = append(errs, oneOf(fmt.Sprintf("faults[%d].kind", i), f.Kind, []FaultKind{Kill, Stop, Pause, Partition, PartitionIn, PartitionOut, EmptyDisk}))
		sorted := slices.IsSorted(f.Followers) && len(slices.Compact(slices.Clone(f.Followers))) == len(f.Followers)
		if len(f.Followers) == 0 || !sorted || f.Followers[0] < 0 || slices.Max(f.Followers) >= count || f.Target != "" || f.Zone != "" {
			errs = append(errs, fmt.Errorf("faults[%d].followers takes rising numbers of relay.followers, and no target or zone", i))
		}
	}
	return errors.Join(errs...)
}
