package state

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/atproto/event"
	"driftwood.example/driftwood/internal/atproto/tid"
	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/sequencer/state/accounts"
)

func (r *rig) sinceless(since, rev tid.TID) model.Claim {
	c := r.commit(alice, since, rev)
	c.Since = 0
	return c
}

func TestCommitsWithoutSinceChainOnPrevData(t *testing.T) {
	for version, want := range map[model.ClusterVersion][]tid.TID{model.Version1: {0}, model.Version2: {0, 10, 20, 30}} {
		r := newRigAt(t, version)
		r.submit(r.sinceless(5, 10), r.sinceless(30, 40), r.sinceless(20, 30), r.sinceless(10, 20), r.sinceless(50, 60))
		_, records, _, err := r.Order(0, 10)
		require.NoError(t, err)
		var filled []tid.TID
		for _, record := range records {
			require.EqualValues(t, 1, record.Count)
			filled = append(filled, record.Since)
		}
		require.Equal(t, want, filled)
		require.EqualValues(t, 1, r.get(alice).Parked)
	}
}

func TestAHostsTimeHoldsNoNewEventBack(t *testing.T) {
	r := newRig(t)
	at := func(c model.Claim, seconds int, epoch uint32) model.Claim {
		c.Time, c.Epoch = start.Add(time.Duration(seconds)*time.Second).UnixMicro(), epoch
		return c
	}
	identity := func() model.Claim { return r.claim(model.ClaimIdentity, alice) }
	r.submit(at(identity(), 0, 0), at(identity(), 0, 0), at(identity(), -5, 0), at(r.status(alice, "deactivated"), -10, 0))
	r.expect("alice identity", "alice identity", "alice identity", `alice status "deactivated"`)

	r.submit(at(identity(), 0, 0), at(identity(), -5, 1), at(r.status(alice, "deactivated"), -10, 1))
	r.expect() // the same events under other numbers
	require.Empty(t, r.markedOn(hostA))

	unseen := at(identity(), -20, 1)
	r.submit(unseen, unseen, at(r.status(alice, "deleted"), -19, 1))
	r.expect("alice identity")
	require.Equal(t, []string{alice}, r.markedOn(hostA), "the host is asked about a status that its reset may have brought back")
}

func TestDeletedAccountsDoNotCount(t *testing.T) {
	r := newRig(t)
	expect := func(onA, onB int64) {
		t.Helper()
		a, _ := r.Host(hostNames[hostA])
		b, _ := r.Host(hostNames[hostB])
		require.Equal(t, []int64{onA, onB}, []int64{a.Accounts, b.Accounts})
	}
	r.submit(r.commit(alice, 0, 1), r.commit(bob, 0, 1), r.status(alice, "deleted"), r.status(alice, "deleted"))
	expect(1, 0)
	r.resolve(alice, hostB, key1)
	expect(1, 0)
	r.submit(from(hostB, r.status(alice, "")))
	expect(1, 1)
	r.must(Command{Finding: &model.Finding{Kind: model.StatusDiffers, Basis: r.get(bob).Basis(), Status: model.Deleted}})
	expect(0, 1)
}

func TestListedAccountsAreShownAndChangeNoRule(t *testing.T) {
	r := newRig(t)
	listed := model.Listed{Rev: 9, Commit: head(9).Commit, Status: model.Status{Inactive: true, Reason: "deactivated"}}
	shown := func() []model.Account {
		page, err := r.ListAccounts(&control.Page{Limit: 10})
		require.NoError(t, err)
		return page.Accounts
	}
	r.must(Command{Listing: &control.Listing{Host: hostB, Accounts: []control.ListedAccount{{DID: alice, Listed: listed}}}})
	require.Empty(t, shown(), "the directory names another host")
	r.must(Command{Listing: &control.Listing{Host: hostA, Accounts: []control.ListedAccount{{DID: alice, Listed: listed}, {DID: bob, Listed: listed}}}})
	require.Len(t, shown(), 2)
	require.Equal(t, listed.Status, shown()[0].Status())
	r.expect()

	r.submit(r.commit(alice, 1, 2))
	r.must(Command{Listing: &control.Listing{Host: hostA, Accounts: []control.ListedAccount{{DID: alice, Listed: listed}, {DID: bob}}}})
	r.expect("alice 1>2")
	require.Len(t, shown(), 1)
	require.Zero(t, shown()[0].Listed)
}

func TestAResyncReleasesParkedCommitsInStepsAndLaterOnesQueueBehindThem(t *testing.T) {
	r := newRig(t)
	r.submit(r.commit(alice, 0, 1))
	const last = 3 + accounts.ReleaseStep + 5
	for rev := tid.TID(3); rev <= last; rev++ {
		r.submit(r.commit(alice, rev-1, rev))
	}
	finding := &model.Finding{Kind: model.Resynced, Basis: r.get(alice).Basis(), Head: head(3), Frame: model.Payload(nil).Append(event.NewSync(alice, 3, []byte{0xa0}), start)}
	first := r.must(Command{Finding: finding})
	require.Positive(t, first.More)
	require.Equal(t, head(2+accounts.ReleaseStep), first.Account.Head)

	r.submit(r.commit(alice, last, last+1))
	second := r.must(Command{Finding: finding})
	require.Zero(t, second.More)
	require.Equal(t, head(last+1), second.Account.Head)
	require.EqualValues(t, last, r.Summary().Bounds.Head, "every rev but the second has one event")
}

func TestLargeParkedCommitsAreReleasedOneAtATimeFromVersion4(t *testing.T) {
	const size = 1 << 20
	for version, want := range map[model.ClusterVersion][]int{model.Version3: {0}, model.Version4: {size, size, size, 0}} {
		r := newRigAt(t, version)
		r.submit(r.commit(alice, 0, 1))
		for rev := tid.TID(3); rev <= 5; rev++ {
			batch := r.batch(r.commit(alice, rev-1, rev))
			batch.Location.Length, r.offset = size, batch.Location.Offset+size
			r.must(Command{Batch: batch})
		}
		finding := &model.Finding{Kind: model.Resynced, Basis: r.get(alice).Basis(), Head: head(5), Frame: model.Payload(nil).Append(event.NewSync(alice, 5, []byte{0xa0}), start)}
		for _, more := range want {
			require.Equal(t, more, r.must(Command{Finding: finding}).More)
		}
		require.EqualValues(t, 4, r.Summary().Bounds.Head, "every rev but the second has one event")
		require.Zero(t, r.get(alice).Mark)
	}
}

func BenchmarkReleaseParked(b *testing.B) {
	for range b.N {
		b.StopTimer()
		r := newRig(b)
		r.submit(r.commit(alice, 0, 1))
		for rev := tid.TID(3); rev < model.MaxParked/2; rev++ {
			r.submit(r.commit(alice, rev-1, rev))
		}
		basis := r.get(alice)
		b.StartTimer()
		r.resync(basis, 3)
	}
}
