package blackbox

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/test/atptest"
	"driftwood.example/driftwood/test/harness"
)

// listedWorld is one host that lists its accounts.
type listedWorld struct {
	t         *testing.T
	directory *harness.Directory
	host      *harness.Lister
	seq       int64
}

func newListedWorld(t *testing.T) *listedWorld {
	t.Parallel()
	return &listedWorld{t: t, directory: harness.NewDirectory(t), host: harness.NewLister(t)}
}

func (w *listedWorld) next() int64 {
	w.seq++
	return w.seq
}

func (w *listedWorld) writer(name string) *atptest.Account {
	a := atptest.NewAccount(name)
	w.directory.Publish(a.DID, a.Document(w.host.URL))
	w.host.Send(w.t, a.Post().Frame(w.next()), a.Export(0))
	return a
}

func (w *listedWorld) start(flags ...string) (*harness.Node, *harness.Feed) {
	relay := harness.StartRelay(w.t, w.directory.URL, 1, flags...)[0]
	require.NoError(w.t, relay.RequestCrawl(w.t.Context(), w.host.Name))
	return relay, harness.Subscribe(w.t, relay.URL, 0)
}

func (w *listedWorld) awaitListed(relay *harness.Node, count int) (listed map[string]harness.ListedRepo) {
	harness.Await(w.t, func() error {
		listed = relay.ListRepos(w.t)
		if len(listed) != count {
			return fmt.Errorf("%d accounts are listed, not %d", len(listed), count)
		}
		return nil
	})
	return listed
}

func TestAccountsThatNeverWroteAreListedWithNoEvent(t *testing.T) {
	w := newListedWorld(t)
	writer := w.writer("writer")
	var quiet []*atptest.Account
	for i := range 52 {
		a := atptest.NewAccount(fmt.Sprint("quiet", i))
		a.Now = func() time.Time { return time.Now().Add(-time.Hour) }
		w.host.Omit(t, a.Post().Frame(w.next()), nil)
		switch i {
		case 0: // the directory does not know it
		case 1:
			w.directory.Publish(a.DID, a.Document("http://localhost:1"))
		default:
			w.directory.Publish(a.DID, a.Document(w.host.URL))
			quiet = append(quiet, a)
		}
	}
	w.host.Omit(t, quiet[1].AccountFrame(w.next(), false, "deactivated"), nil)
	relay, feed := w.start()

	listed := w.awaitListed(relay, 1+len(quiet))
	for i, a := range quiet {
		want := harness.ListedRepo{DID: a.DID, Head: a.Head.Commit.String(), Rev: a.Head.Rev.String(), Active: true}
		if i == 1 {
			want.Active, want.Status = false, "deactivated"
		}
		require.Equal(t, want, listed[a.DID])
	}
	w.host.Send(t, quiet[0].Post().Frame(w.next()), nil)
	history := feed.AwaitHead(t, quiet[0].DID, quiet[0].Head.Commit.String())
	require.Equal(t, map[string]int{harness.Commit: 2}, kinds(history))
	require.Len(t, history.Of(writer.DID), 1)
	require.Equal(t, quiet[0].Head.Rev.String(), relay.ListRepos(t)[quiet[0].DID].Rev)
}

func TestSweepFindsWhatTheStreamLeftOut(t *testing.T) {
	w := newListedWorld(t)
	healthy, behind, suspended, deleted := w.writer("healthy"), w.writer("behind"), w.writer("suspended"), w.writer("deleted")
	relay, feed := w.start("--sweep-interval=1s")
	w.awaitListed(relay, 4)

	w.host.Omit(t, behind.Post().Frame(w.next()), behind.Export(0))
	w.host.Omit(t, suspended.AccountFrame(w.next(), false, "suspended"), nil)
	w.host.Omit(t, deleted.AccountFrame(w.next(), false, "deleted"), nil)
	feed.AwaitHead(t, behind.DID, behind.Head.Commit.String())
	feed.AwaitStatus(t, suspended.DID, "suspended")
	history := feed.AwaitAbsent(t, deleted.DID)
	require.Equal(t, map[string]int{harness.Commit: 4, harness.Sync: 1, harness.Account: 2}, kinds(history))
	require.Len(t, history.Of(healthy.DID), 1)

	var status struct{ AccountCount int }
	require.NoError(t, harness.Call(t, relay.URL, "", "com.atproto.sync.getHostStatus?hostname="+w.host.Name, nil, &status))
	require.Equal(t, 3, status.AccountCount)
}

// The commit with a gap makes the relay ask just while the host is empty.
func TestAccountOfAHostThatRanEmptyComesBack(t *testing.T) {
	w := newListedWorld(t)
	a := w.writer("alice")
	_, feed := w.start()
	feed.AwaitHead(t, a.DID, a.Head.Commit.String())

	w.host.RunEmpty(true)
	a.Post()
	w.host.Send(t, a.Post().Frame(w.next()), a.Export(0))
	feed.AwaitAbsent(t, a.DID)
	w.host.RunEmpty(false)
	feed.AwaitStatus(t, a.DID, "")
	require.NoError(t, feed.AwaitHead(t, a.DID, a.Head.Commit.String()).Check())
}
