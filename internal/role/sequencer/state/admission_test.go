package state

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
)

func (r *rig) moveTo(did, host string) {
	identity := r.get(did).Identity
	identity.Host = host
	r.must(Command{Identities: &Identities{Changes: []IdentityChange{{DID: did, Identity: identity}}}})
}

func (r *rig) listed(name string) bool {
	_, known := r.Host(name)
	return known
}

func TestAHostFoundThroughAMoveIsReadOnlyOnceItIsAdmitted(t *testing.T) {
	const found = "found.example"
	r := newRig(t)
	r.submit(r.commit(alice, 0, 1))
	r.moderate(control.CloseCrawl, "", false)
	r.moveTo(alice, found)
	require.False(t, r.listed(found))
	waiting := r.Candidates()
	require.Len(t, waiting, 1)
	r.must(Command{Assign: []Assignment{{Host: waiting[0].ID, Node: 1}}})
	require.Zero(t, r.Candidates()[0].Node)
	require.ErrorIs(t, r.do(Command{Crawl: &control.Crawl{Names: []string{found}}}).Err, control.ErrCrawlClosed)

	r.moderate(control.CloseCrawl, "", true)
	require.Equal(t, 1, r.must(Command{Crawl: &control.Crawl{Names: []string{found}}}).Added)
	require.True(t, r.listed(found))
	host, _ := r.Host(found)
	require.EqualValues(t, 1, host.Marked, "what it wrote meanwhile is checked")
}

func TestVersionOneStillAddsEveryHostThatIsMovedTo(t *testing.T) {
	r := newRigAt(t, model.Version1)
	r.submit(r.commit(alice, 0, 1))
	r.moveTo(alice, "found.example")
	r.moderate(control.RemoveHost, "found.example", false)
	require.True(t, r.listed("found.example"))
}

func TestInventedHostsLeaveNoRowsBehind(t *testing.T) {
	r := newRig(t)
	r.submit(r.commit(alice, 0, 1))
	for i := range 20 {
		name := fmt.Sprint("invented", i, ".example")
		r.moveTo(alice, name)
		r.must(Command{Hosts: &HostChanges{Expire: []HostExpiry{{Name: name}}}})
		require.Len(t, r.Candidates(), 1, "it stays while an account is counted under it")
		r.must(Command{Hosts: &HostChanges{Expire: []HostExpiry{{Name: name, DIDs: []string{alice}}}}})
		require.Empty(t, r.Candidates())
		if i%2 == 0 { // a restart finds the same rows vacant
			require.NoError(t, r.flush())
			require.NoError(t, r.load())
		}
	}
	require.NotNil(t, r.hosts.ByID(hostB+1))
	require.Nil(t, r.hosts.ByID(hostB+2))
}

func TestARemovedHostResumesWhereItStopped(t *testing.T) {
	r := newRig(t)
	r.submit(r.commit(alice, 0, 1))
	before, _ := r.Host(r.get(alice).Identity.Host)
	r.must(Command{Hosts: &HostChanges{Expire: []HostExpiry{{Name: before.Name, DIDs: []string{alice}}}}})
	require.True(t, r.listed(before.Name), "a host that has spoken never expires")

	r.moderate(control.RemoveHost, before.Name, false)
	require.False(t, r.listed(before.Name))
	require.Equal(t, model.StaleAssignment, r.submit(r.commit(alice, 1, 2))[0].Verdict)

	r.must(Command{Crawl: &control.Crawl{Names: []string{before.Name}}})
	after, _ := r.Host(before.Name)
	require.Equal(t, []any{before.ID, before.Position, before.Accounts}, []any{after.ID, after.Position, after.Accounts})

	r.moderate(control.BanHost, before.Name, false)
	require.ErrorIs(t, r.do(Command{Moderate: &control.Moderation{Action: control.RemoveHost, Subject: before.Name}}).Err, control.ErrUnsafe)
}

func TestLiftingABanAddsNoHost(t *testing.T) {
	r := newRig(t)
	r.must(Command{Crawl: &control.Crawl{Names: []string{"quiet.example"}}})
	for name, known := range map[string]bool{"mistyped.example": false, "quiet.example": true} {
		r.moderate(control.BanHost, name, false)
		r.moderate(control.BanHost, name, false)
		require.True(t, r.listed(name))
		r.moderate(control.BanHost, name, true)
		require.Equal(t, known, r.listed(name), name)
	}
}
