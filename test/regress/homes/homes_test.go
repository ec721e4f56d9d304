//go:build regress

// Package homes tests which host an account belongs to, and the operator's commands that go by that.
package homes

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/test/atptest"
	"driftwood.example/driftwood/test/harness"
)

func TestMain(m *testing.M) { harness.Main(m) }

type world struct {
	t         *testing.T
	directory *harness.Directory
	relay     *harness.Node
	feed      *harness.Feed
}

func newWorld(t *testing.T) *world {
	t.Parallel()
	w := &world{t: t, directory: harness.NewDirectory(t)}
	w.relay = harness.StartRelay(t, w.directory.URL, 1)[0]
	w.feed = harness.Subscribe(t, w.relay.URL, 0)
	return w
}

func nextSeq(h *harness.Host) int64 { return h.Sent().Last().Seq + 1 }

func (w *world) post(a *atptest.Account, h *harness.Host) {
	h.Send(w.t, a.Post().Frame(nextSeq(h)), a.Export(0))
}

// settle returns an account whose first commit, on a new host, has been relayed.
func (w *world) settle(name string) (*atptest.Account, *harness.Host) {
	a, h := atptest.NewAccount(name), harness.NewHost(w.t)
	w.directory.Publish(a.DID, a.Document(h.URL))
	w.post(a, h)
	w.relay.Do(w.t, "hosts", "add", h.Name)
	w.feed.AwaitHead(w.t, a.DID, a.Head.Commit.String())
	return a, h
}

// move has the announcer prompt a lookup, since the directory has no change feed.
func (w *world) move(a *atptest.Account, to, announcer *harness.Host) {
	w.directory.Publish(a.DID, a.Document(to.URL))
	announcer.Send(w.t, a.IdentityFrame(nextSeq(announcer), "moved.test"), nil)
	w.awaitExplanation(a.DID, to.Name)
}

func (w *world) awaitExplanation(subject, text string) {
	harness.Await(w.t, func() error {
		if output, _ := w.relay.Try(w.t, "explain", subject); !strings.Contains(output, text) {
			return fmt.Errorf("%q is not in: %s", text, output)
		}
		return nil
	})
}

func TestADeletedAccountsNewHostIsReadAndNoStrangerInheritsIt(t *testing.T) {
	w := newWorld(t)
	a, old := w.settle("mover")
	old.Send(t, a.AccountFrame(nextSeq(old), false, "deleted"), nil)
	w.feed.AwaitStatus(t, a.DID, "deleted")
	refuge := harness.NewHost(t)
	refuge.Send(t, a.AccountFrame(1, true, ""), nil)
	w.post(a, refuge)
	w.move(a, refuge, old)
	w.feed.AwaitHead(t, a.DID, a.Head.Commit.String())

	_, stranger := w.settle("stranger")
	before := w.feed.History().Of(a.DID)
	w.relay.Do(t, "hosts", "redact", stranger.Name, "--yes")
	after := harness.Subscribe(t, w.relay.URL, 0).AwaitHead(t, a.DID, a.Head.Commit.String())
	require.Equal(t, before, after.Of(a.DID)[:len(before)])
	require.NotContains(t, w.relay.Do(t, "accounts", "takedowns"), a.DID)
}

func TestRestoringAHostReachesTheAccountsThatLeftIt(t *testing.T) {
	w := newWorld(t)
	a, old := w.settle("mover")
	_, refuge := w.settle("resident")
	w.relay.Do(t, "hosts", "takedown", old.Name, "--yes")
	w.move(a, refuge, refuge)
	w.post(a, refuge)
	w.relay.AwaitCursor(t, refuge.URL, refuge.Sent().Last().Seq)
	const refusal = "the account is taken down (" // which shows only with the reader's next report
	w.awaitExplanation(refuge.Name, refusal)
	output, _ := w.relay.Try(t, "explain", refuge.Name)
	require.NotContains(t, strings.Replace(output, refusal, "", 1), "taken down")
	w.awaitExplanation(a.DID, "hosts restore "+old.Name)

	require.Contains(t, w.relay.Do(t, "hosts", "restore", old.Name), "and 1 of its accounts")
	require.NoError(t, w.feed.AwaitHead(t, a.DID, a.Head.Commit.String()).Check())
}

func TestANewHostInheritsNoTroubleOfARemovedOne(t *testing.T) {
	w := newWorld(t)
	const trouble = "connection refused"
	dead := strings.Replace(harness.FreeAddress(t), "127.0.0.1", "localhost", 1)
	w.relay.Do(t, "hosts", "add", dead)
	w.awaitExplanation(dead, trouble)
	w.relay.Do(t, "hosts", "remove", dead)
	quiet := harness.NewHost(t)
	w.relay.Do(t, "hosts", "add", quiet.Name)
	output, _ := w.relay.Try(t, "explain", quiet.Name)
	require.NotContains(t, output, trouble)
}

func TestAnUnbanUnderABannedDomainSaysThatItsHostsStayBanned(t *testing.T) {
	w := newWorld(t)
	w.relay.Do(t, "domains", "ban", "example.com", "sub.example.com")
	_, err := w.relay.Try(t, "domains", "unban", "sub.example.com")
	require.ErrorContains(t, err, "domains unban example.com")
	require.Contains(t, w.relay.Do(t, "domains", "unban", "example.com"), "unbanned")
}
