package sequencer

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/test/atptest"
)

// AC5.
func TestAFirstLookupShowsAReturn(t *testing.T) {
	const day, lately = 24 * time.Hour, 10 * time.Minute
	there, thereAndBack := []string{newHost, oldHost}, []string{oldHost, newHost, oldHost}
	for name, c := range map[string]struct {
		hosts            []string
		age              time.Duration
		mirror, noLogs   bool
		cachedAfter      int // operations of the account's
		returned, unsure bool
		requests         int
	}{
		"from before the relay began":        {hosts: thereAndBack, age: day, returned: true, requests: 1},
		"that the feed has brought":          {hosts: thereAndBack, age: lately, returned: true, requests: 1},
		"that a cached log lacks":            {hosts: thereAndBack, age: lately, cachedAfter: 1, returned: true, unsure: true, requests: 1},
		"that the feed brought, with no log": {hosts: thereAndBack, age: lately, noLogs: true, returned: true, unsure: true, requests: 2},
		"that a mirror has imported":         {hosts: thereAndBack, age: day, mirror: true, returned: true, requests: 1},
		"none after an old move":             {hosts: there, age: day, requests: 1},
		"none after a recent one":            {hosts: there, age: lately, requests: 1},
		"none after an imported one":         {hosts: there, age: 4 * day, mirror: true},
		"none after a recent import":         {hosts: there, age: day, mirror: true, requests: 1},
		"none for a new account":             {hosts: []string{oldHost}, age: lately},
	} {
		t.Run(name, func(t *testing.T) {
			traveller := atptest.NewAccount("traveller")
			r := newRigWith(t, Config{MirrorDirectory: c.mirror}, func(d *fakeDirectory) {
				for i, host := range c.hosts {
					d.age = c.age - time.Duration(i)*time.Minute
					d.publish(traveller, host)
				}
				d.age, d.audits, d.auditsFrom = 0, !c.noLogs, c.cachedAfter
			})
			<-r.send()
			r.eventually(func() bool { return !c.mirror || r.state.Summary().Import.Done != 0 })
			r.directory.do(func() { r.directory.lookups = 0 })
			if r.stored(traveller).Fresh == 0 {
				require.Equal(t, oldHost, call(r, control.Lookup, traveller.DID).Host)
			}
			require.Positive(t, r.stored(traveller).Fresh)
			r.directory.do(func() { require.Equal(t, c.requests, r.directory.lookups) })
			a := r.account(traveller)
			if require.Equal(t, c.returned, a.Returned); !c.returned {
				return
			}
			left, back := time.Now().Add(time.Minute-c.age), time.Now().Add(2*time.Minute-c.age)
			require.WithinDuration(t, back, a.Back.Time(), 30*time.Second)
			if c.unsure {
				require.True(t, a.Left.Time().Before(left))
			} else {
				require.WithinDuration(t, left, a.Left.Time(), 30*time.Second)
			}
		})
	}
}
