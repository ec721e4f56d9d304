package state

import (
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/cluster/consensus"
	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
)

const refuge, stranger = "refuge.example", "stranger.example"

func (r *rig) add(name string) model.Host {
	r.must(Command{Crawl: &control.Crawl{Names: []string{name}, ByOperator: true}})
	h, _ := r.Host(name)
	return h
}

func (r *rig) livingOn(name string) (dids []string) {
	accounts, err := r.Hosted(&control.AccountsOfHost{Host: r.hosts.Named(name).ID, Limit: 100})
	require.NoError(r.t, err)
	for _, a := range accounts {
		dids = append(dids, a.DID)
	}
	return dids
}

// deleteAndMove leaves the refuge with an account that it does not count, and has the leader try to expire it.
func (r *rig) deleteAndMove() {
	r.submit(r.commit(alice, 0, 1), r.status(alice, "deleted"))
	r.moveTo(alice, refuge)
	r.must(Command{Hosts: &HostChanges{Expire: []HostExpiry{{Name: refuge}}}})
}

func TestARowWithADeletedAccountGoesToNoOtherHost(t *testing.T) {
	r := newRig(t)
	r.deleteAndMove()
	require.Len(t, r.Candidates(), 1)
	r.add(refuge)
	r.moderate(control.RemoveHost, refuge, false)
	r.add(stranger)
	require.Empty(t, r.livingOn(stranger))
	require.EqualValues(t, 1, r.add(refuge).Marked)
	require.Equal(t, []string{alice}, r.livingOn(refuge))
}

func TestACandidateGoesWithItsLastAccount(t *testing.T) {
	r := newRig(t)
	r.deleteAndMove()
	r.moveTo(alice, hostNames[hostB])
	require.Empty(t, r.Candidates())
}

func TestTheUpgradeMendsRowsThatWereReused(t *testing.T) {
	for name, before := range map[string]func(*rig){
		"still vacant":       func(*rig) {},
		"given to another":   func(r *rig) { r.add(stranger) },
		"given to its owner": func(r *rig) { r.add(refuge) },
		"counted below zero": func(r *rig) { r.add(stranger); r.moveTo(alice, hostNames[hostB]); r.moveTo(alice, refuge) },
		"not marked":         func(r *rig) { r.add(stranger); r.moderate(control.TakeDownAccount, alice, false) },
	} {
		t.Run(name, func(t *testing.T) {
			r := newRigAt(t, model.Version4)
			r.deleteAndMove()
			before(r)
			r.must(Command{Upgrade: model.Version5})
			r.mend()
			require.Zero(t, r.add(stranger).Marked)
			require.Empty(t, r.livingOn(stranger))
			require.Equal(t, []string{alice}, r.livingOn(refuge))
			require.Equal(t, r.get(alice).Mark != 0, r.add(refuge).Marked == 1)

			// A follower may get the upgrade and all before it in one piece.
			follower := openMachine(t, vfs.NewMem())
			defer follower.Close()
			var entries []consensus.Entry
			for i, data := range r.log {
				entries = append(entries, consensus.Entry{Index: uint64(i + 1), Data: data})
			}
			require.NoError(t, follower.Apply(entries))
			for want := range r.Hosts(0) {
				got, _ := follower.Host(want.Name)
				require.Equal(t, want, got)
			}
		})
	}
}

func (r *rig) mend() {
	page, _, err := r.Unmended("")
	require.NoError(r.t, err)
	r.must(Command{Hosts: &HostChanges{Mend: &page}})
	require.True(r.t, r.Summary().HomesMended)
}

func TestAnAccountStaysDownUntilEachOfItsHostsIsRestored(t *testing.T) {
	r := newRig(t)
	change := func(host model.HostID, undo bool) int {
		return r.must(Command{TakeDown: &HostTakedown{DIDs: []string{alice}, Host: hostNames[host], Undo: undo}}).Added
	}
	r.submit(r.commit(alice, 0, 1))
	require.Equal(t, 1, change(hostA, false))
	r.moveTo(alice, hostNames[hostB])
	require.Zero(t, change(hostB, true))
	require.Zero(t, change(hostB, false))
	require.Zero(t, change(hostA, true))
	require.Equal(t, []string{hostNames[hostB]}, r.get(alice).DownWith)
	require.Equal(t, 1, change(hostB, true))
	require.False(t, r.get(alice).TakenDown)
}

func TestARestoredAccountIsCheckedAtAHostThatWasNeverRead(t *testing.T) {
	const unheard = "did:plc:unheard"
	r := newRig(t)
	r.resolve(unheard, hostA, key1)
	r.moveTo(unheard, refuge)
	r.moderate(control.TakeDownAccount, unheard, false)
	require.Empty(t, r.Candidates())
	r.moderate(control.TakeDownAccount, unheard, true)
	require.Len(t, r.Candidates(), 1)
	require.EqualValues(t, 1, r.add(refuge).Marked)
	r.must(Command{Finding: &model.Finding{Kind: model.StatusDiffers, Basis: r.get(unheard).Basis(), Status: model.Deleted}})
	r.expect(`unheard own status "takendown"`, `unheard own status "deleted"`)
}

func TestAnEarlierTakedownGetsTheNameOfTheHostThatItsAccountLeft(t *testing.T) {
	r := newRigAt(t, model.Version4)
	r.submit(r.commit(alice, 0, 1), r.commit(bob, 0, 1))
	r.moderate(control.BanHost, hostNames[hostA], false)
	r.must(Command{TakeDown: &HostTakedown{DIDs: []string{alice, bob}}})
	r.moveTo(alice, hostNames[hostB])
	r.must(Command{Upgrade: model.Version5})
	r.mend()
	for _, did := range []string{alice, bob} {
		require.Equal(t, []string{hostNames[hostA]}, r.get(did).DownWith)
	}
}

func TestAHostThatIsImportedDuringItsBanOutlastsIt(t *testing.T) {
	r := newRig(t)
	r.moderate(control.BanHost, stranger, false)
	r.must(Command{Import: &control.Import{Hosts: []control.ImportedHost{{Name: stranger, Cursor: 7}}}})
	r.moderate(control.BanHost, stranger, true)
	h, known := r.Host(stranger)
	require.True(t, known)
	require.EqualValues(t, 7, h.Position.Cursor)
}

func TestAStrayThatWentDownWithAStrangerIsRestoredWithIt(t *testing.T) {
	r := newRigAt(t, model.Version4)
	r.deleteAndMove()
	r.add(stranger)
	r.moderate(control.BanHost, stranger, false)
	r.must(Command{TakeDown: &HostTakedown{DIDs: r.livingOn(stranger)}})
	r.must(Command{Upgrade: model.Version5})
	r.mend()
	require.Equal(t, []string{stranger}, r.get(alice).DownWith)
}

func TestAHostThatIsImportedAgainHasNoStart(t *testing.T) {
	r := newRig(t)
	r.must(Command{Suspect: &control.Suspicion{Host: hostA, DIDs: []string{alice}}})
	batch := r.batch()
	h, _ := r.Host(hostNames[hostA])
	batch.Progress = []model.HostProgress{{Host: hostA, Assignment: h.Assignment, Position: model.StreamPosition{Cursor: 7, Digest: 1 << 50}}}
	r.must(Command{Batch: batch})
	require.EqualValues(t, 7, r.cursor())
	r.moderate(control.RemoveHost, h.Name, false)
	r.must(Command{Crawl: &control.Crawl{Names: []string{h.Name}, Cursor: model.Live, ByOperator: true}})
	h, _ = r.Host(h.Name)
	require.Equal(t, model.StreamPosition{Cursor: model.Live}, h.Position)
}

func (r *rig) turnAway(name string) {
	r.must(Command{Hosts: &HostChanges{Expire: []HostExpiry{{Name: name, DIDs: r.livingOn(name)}}}})
	require.Empty(r.t, r.Candidates())
}

func TestAnAccountThatWentDownWithAHostIsCheckedWhenItIsRestoredByName(t *testing.T) {
	r := newRig(t)
	r.submit(r.commit(alice, 0, 1))
	r.must(Command{TakeDown: &HostTakedown{DIDs: []string{alice}, Host: hostNames[hostA]}})
	r.moveTo(alice, refuge)
	r.turnAway(refuge)
	r.moderate(control.TakeDownAccount, alice, true)
	require.EqualValues(t, 1, r.add(refuge).Marked)
}

func TestAnAccountIsCheckedAtAHostThatIsAdmittedAfterItWasTurnedAway(t *testing.T) {
	r := newRig(t)
	r.submit(r.commit(alice, 0, 1))
	r.moveTo(alice, refuge)
	r.turnAway(refuge)
	require.EqualValues(t, 1, r.add(refuge).Marked)
}

func TestManyEvictedAccountsComeHomeInStepsUnlessTheyHaveMovedOn(t *testing.T) {
	const count = 1100
	r := newRig(t)
	var dids []string
	for i := range count {
		did := fmt.Sprint("did:plc:evicted", i)
		r.resolve(did, hostA, key1)
		r.submit(r.commit(did, 0, 1))
		r.moveTo(did, refuge)
		dids = append(dids, did)
	}
	r.must(Command{Hosts: &HostChanges{Expire: []HostExpiry{{Name: refuge, DIDs: dids}}}})
	r.moveTo(dids[0], hostNames[hostB])
	require.Less(t, r.add(refuge).Marked, int64(count-1))
	r.tickFor(time.Second)
	h, _ := r.Host(refuge)
	require.EqualValues(t, count-1, h.Marked)
}
