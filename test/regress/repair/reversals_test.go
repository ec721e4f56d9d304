//go:build regress

package repair

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/test/atptest"
	"driftwood.example/driftwood/test/harness"
)

// reversal is a relay that has taken down an account.
type reversal struct {
	*harness.Node
	t       *testing.T
	host    *harness.Host
	account *atptest.Account
	live    *harness.Feed
}

func newReversal(t *testing.T, read bool) *reversal {
	directory := harness.NewDirectory(t)
	p := &reversal{t: t, host: harness.NewHost(t), account: atptest.NewAccount("restored")}
	directory.Publish(p.account.DID, p.account.Document(p.host.URL))
	p.host.Send(t, p.account.Post().Frame(1), p.account.Export(0))
	p.Node = harness.StartRelay(t, directory.URL, 1)[0]
	p.live = harness.Follow(t, p.URL, 0)
	if read {
		p.Do(t, "hosts", "add", p.host.Name)
		p.live.AwaitHead(t, p.account.DID, p.account.Head.Commit.String())
	} else { // another host has it looked up
		former := harness.NewHost(t)
		former.Send(t, p.account.IdentityFrame(1, "restored.test"), nil)
		p.Do(t, "hosts", "add", former.Name)
		p.AwaitCursor(t, former.URL, 1)
	}
	p.Do(t, "accounts", "takedown", p.account.DID)
	p.live.AwaitStatus(t, p.account.DID, "takendown")
	return p
}

func (p *reversal) restore() string { return p.Do(p.t, "accounts", "restore", p.account.DID) }

func (p *reversal) requireTold(statuses ...string) {
	p.t.Helper()
	time.Sleep(3 * time.Second)
	history := p.live.Await(p.t, "the statuses", func(h harness.History) bool { return len(h.Of(p.account.DID, harness.Account)) >= len(statuses) })
	var told []string
	for _, e := range history.Of(p.account.DID, harness.Account) {
		told = append(told, e.Status)
	}
	require.Equal(p.t, statuses, told)
}

func TestARestoredAccountThatNoHostHasShownGetsItsHostsStatus(t *testing.T) {
	t.Parallel()
	for name, status := range map[string]string{"active": "", "deactivated": "deactivated"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			p := newReversal(t, false)
			if status != "" {
				p.host.Send(t, p.account.AccountFrame(2, false, status), nil)
			}
			p.Do(t, "crawl", "close")
			caveat := p.restore()
			p.requireTold("takendown")
			require.Contains(t, caveat, "until its host")
			p.Do(t, "hosts", "add", p.host.Name)
			p.live.Await(t, "its host's status", func(h harness.History) bool { return h.Of(p.account.DID, harness.Account).Last().Status == status })
		})
	}
}

func TestASecondRestoreWaitsForNoHost(t *testing.T) {
	t.Parallel()
	p := newReversal(t, false)
	p.Do(t, "crawl", "close")
	p.restore()
	require.NotContains(t, p.restore(), "until its host")
	p.requireTold("takendown", "")
}

func TestARestoredAccountOfARemovedHostGetsItsLastKnownStatus(t *testing.T) {
	t.Parallel()
	for name, status := range map[string]string{"active": "", "deleted": "deleted"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			p := newReversal(t, true)
			p.host.Send(t, p.account.AccountFrame(2, status == "", status), nil)
			p.AwaitCursor(t, p.host.URL, 2)
			p.Do(t, "hosts", "remove", p.host.Name)
			p.restore()
			p.requireTold("takendown", status)
		})
	}
}
