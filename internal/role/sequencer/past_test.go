package sequencer

import (
	"slices"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/atproto/sig"
	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/test/atptest"
)

// AC5.
func TestAFirstLookupShowsAReturn(t *testing.T) {
	const day, lately = 24 * time.Hour, 10 * time.Minute
	there, thereAndBack := []string{newHost, oldHost}, []string{oldHost, newHost, oldHost}
	for name, c := range map[string]struct {
		hosts          []string
		age            time.Duration
		mirror, noLogs bool
		cachedAfter    int // operations of the account's
		returned       bool
		requests       int
	}{
		"from before the relay began":        {hosts: thereAndBack, age: day, returned: true, requests: 1},
		"that the feed has brought":          {hosts: thereAndBack, age: lately, returned: true, requests: 1},
		"that a cached log lacks":            {hosts: thereAndBack, age: lately, cachedAfter: 1, returned: true, requests: 1},
		"that the feed brought, with no log": {hosts: thereAndBack, age: lately, noLogs: true, returned: true, requests: 2},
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
			require.WithinDuration(t, time.Now().Add(2*time.Minute-c.age), a.Back.Time(), 30*time.Second)
		})
	}
}

func TestWithNoFeedTheAuditLogDatesAReturn(t *testing.T) {
	r := newRigWith(t, Config{}, func(d *fakeDirectory) { d.noFeed, d.audits = true, true })
	var published time.Time
	for _, host := range []string{oldHost, newHost, oldHost} {
		r.directory.publish(alice, host)
		published = time.Now()
		time.Sleep(2 * time.Millisecond)
		require.Equal(t, host, call(r, control.Lookup, alice.DID).Host)
	}
	require.WithinRange(t, r.account(alice).Back.Time(), published.Add(-time.Minute), published)
}

func TestAnOperationDuringAFirstLookupLeavesNoPastUnknown(t *testing.T) {
	r, renamed := newRigWith(t, Config{}, func(d *fakeDirectory) { d.audits = true }), atptest.NewAccount("renamed")
	r.directory.publish(renamed, oldHost)
	r.directory.publish(renamed, oldHost)
	r.readFeed()
	asked, answer := make(chan struct{}), make(chan struct{})
	r.directory.do(func() {
		r.directory.beforeAnswer = sync.OnceFunc(func() {
			close(asked)
			<-answer
		})
	})
	var lookup sync.WaitGroup
	lookup.Go(func() { call(r, control.Lookup, renamed.DID) })
	<-asked
	r.directory.publish(renamed, oldHost)
	r.readFeed()
	close(answer)
	lookup.Wait()
	require.False(t, r.account(renamed).Returned)
}

func TestAnOperationThatTheFeedBringsAfterAFirstLookupLeavesNoPastUnknown(t *testing.T) {
	r, moved := newRigWith(t, Config{}, func(d *fakeDirectory) { d.audits = true }), atptest.NewAccount("moved")
	r.directory.publish(moved, oldHost)
	r.readFeed()
	held := make(chan struct{})
	r.directory.do(func() { r.directory.holdAfter, r.directory.held = strconv.Itoa(len(r.directory.feed)), held })
	r.directory.publish(moved, newHost)
	require.Equal(t, oldHost, call(r, control.Lookup, moved.DID).Host)
	close(held)
	r.readFeed()
	r.eventually(func() bool { return r.account(moved).Identity.Host == newHost })
	require.False(t, r.account(moved).Returned)
}

// A download that outlives its host's reader has no ingest to wait for.
func TestNoResyncPassesCommitsThatAreToBeReadAgain(t *testing.T) {
	r := newRig(t, Config{})
	require.Equal(t, model.Sequenced, <-r.send())
	for badKey, passes := range map[sig.Key]bool{{}: false, alice.Key: true} {
		r.eventually(func() bool {
			host := call(r, control.GetHost, oldHost).Host
			run := model.SetAside{DID: alice.DID, From: 1, Through: 1, Rev: 5, LastRev: 5, BadKey: badKey}
			r.batch.SetAside = []model.AsideChange{{Host: host.ID, Assignment: host.Assignment, SetAside: run}}
			<-r.send()
			return slices.Contains(r.state.SetAside(&host), run)
		})
		_, err := control.Call(t.Context(), r.Control, control.Conclude, &model.Finding{Kind: model.Resynced, Basis: r.account(alice).Basis(), Head: model.Head{Rev: 6}})
		require.Equal(t, passes, err == nil, err)
	}
}
