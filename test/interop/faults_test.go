//go:build interop

package interop

import (
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/test/harness"
)

var faultRounds = flag.Int("fault-rounds", 1, "how often each kind of failure strikes each node")

// writer is an account that writes all the time, and has one kind of trouble now and then.
type writer struct {
	*session
	random  *rand.Rand
	keys    []string // of its records
	written int
	strays  []string // commits that a former host made
}

var troubles = map[string]func(*writer){
	"steady": func(*writer) {},
	"pausing": func(w *writer) {
		w.deactivate()
		w.activate()
	},
	"suspended": func(w *writer) {
		w.setTakedown(true)
		w.setTakedown(false)
	},
	"rotating": func(w *writer) { w.rotateKey() },
	"rewinding": func(w *writer) {
		backup, keys := w.export(), slices.Clone(w.keys)
		w.write()
		w.call("com.atproto.repo.importRepo", backup, nil)
		w.keys = keys
	},
	"moving": func(w *writer) {
		if old := w.session; w.strays == nil {
			w.session = old.migrate(w.hosts[1-slices.Index(w.hosts[:], w.host)])
			time.Sleep(time.Second) // the directory's feed shows the move
			w.strays = append(w.strays, old.post("stray"))
			old.deactivate()
		}
	},
}

func (w *writer) write() {
	w.random.Shuffle(len(w.keys), func(i, j int) { w.keys[i], w.keys[j] = w.keys[j], w.keys[i] })
	w.written++
	key := fmt.Sprint("key", w.written)
	writes := []object{write("create", key, w.random.IntN(4000))}
	if len(w.keys) > 2 && w.written%3 == 0 {
		writes, w.keys = append(writes, write("delete", w.keys[0], 0), write("update", w.keys[1], 30)), w.keys[1:]
	}
	w.keys = append(w.keys, key)
	w.commit(writes...)
}

func failNodes(t *testing.T, nodes []*harness.Node) {
	recovers := func() {
		harness.AwaitHealth(t, nodes...)
		time.Sleep(2 * time.Second)
	}
	for round := range *faultRounds {
		for i, n := range nodes {
			require.NoError(t, syscall.Kill(n.Pid(), syscall.SIGSTOP))
			time.Sleep(2 * time.Second)
			require.NoError(t, syscall.Kill(n.Pid(), syscall.SIGCONT))
			recovers()
			n.Kill()
			if time.Sleep(time.Second); i == round%len(nodes) {
				require.NoError(t, os.RemoveAll(n.Data))
			}
			n.Start(t)
			recovers()
		}
		for _, n := range nodes {
			n.Kill()
		}
		for _, n := range nodes {
			n.Start(t)
		}
		recovers()
	}
}

// It records what the hosts send and what consumers get, and holds that against P1, P2, P3, P5 and completeness.
func TestTheReferenceHostsThroughFailingNodes(t *testing.T) {
	n := startNetwork(t, 3)
	app, mirror := startNode(t, "copy.js", n.nodes[1].URL), harness.NewMirror(t, "", n.nodes...)
	var feeds []*harness.Feed
	for _, node := range n.nodes {
		feeds = append(feeds, harness.Follow(t, node.URL, 0))
	}
	n.feed = feeds[0]
	writers := map[*writer]string{}
	for i, trouble := range slices.Repeat(slices.Sorted(maps.Keys(troubles)), 2) {
		s := n.createAccount(t, n.hosts[i/len(troubles)], fmt.Sprint(trouble, i))
		s.settle()
		writers[&writer{session: s, random: rand.New(rand.NewPCG(uint64(i), 0))}] = trouble
	}

	var writing sync.WaitGroup
	over := make(chan struct{})
	stop := sync.OnceFunc(func() { close(over); writing.Wait() })
	defer stop()
	for w, trouble := range writers {
		writing.Go(func() {
			for {
				if w.random.IntN(15) == 0 {
					troubles[trouble](w)
				}
				w.write()
				select {
				case <-over:
					return
				case <-time.After(200 * time.Millisecond):
				}
			}
		})
	}
	failNodes(t, n.nodes)
	stop()

	for w, trouble := range writers {
		last := w.post("last")
		sent, relayed := w.sent(last), n.feed.AwaitHead(t, w.DID, last).Of(w.DID)
		switch trouble {
		case "steady":
			require.Equal(t, withoutSyncs(sent), relayed.Contents(), w.name)
		case "pausing":
			require.Equal(t, sent.Of(w.DID, harness.Commit).Contents(), relayed.Of(w.DID, harness.Commit).Contents(), w.name)
		}
		w.requireHostsOwn(relayed)
		n.awaitTrueCopy(t, app, w.DID)
		want := w.host.records(t, w.DID)
		mirror.Await(t, func(messages harness.Messages) error {
			if got, err := messages.Copy(w.DID); !maps.Equal(want, got) {
				return fmt.Errorf("a consumer has %d records of %s, and its host %d: %w", len(got), w.name, len(want), err)
			}
			return nil
		})
		t.Logf("%s: %d commits, %d #sync, %d records", w.name, len(relayed.Of(w.DID, harness.Commit)), len(relayed.Of(w.DID, harness.Sync)), len(want))
	}

	history, messages := n.feed.History(), mirror.Messages()
	t.Logf("%d events, and %d messages of the second version", len(history), len(messages))
	require.NoError(t, history.Check())
	harness.RequireReplay(t, history, n.nodes...)
	for i, node := range n.nodes {
		live := feeds[i].Await(t, "the last event", func(h harness.History) bool { return len(h) >= len(history) })
		require.Equal(t, history, live[:len(history)])
		harness.RequireMessages(t, messages, "", node)
	}
}

// requireHostsOwn checks that each relayed commit is as the account's host of the time sent it.
func (w *writer) requireHostsOwn(relayed harness.History) {
	sent := map[string]harness.Content{}
	for _, h := range w.hosts {
		for _, e := range h.feed.History().Of(w.DID, harness.Commit) {
			sent[e.Head.CID] = e.Content
		}
	}
	for _, e := range relayed {
		require.NotContains(w.t, w.strays, e.Head.CID, "%v is from a former host", e)
		if e.Type == harness.Commit {
			require.Equal(w.t, sent[e.Head.CID], e.Content)
		}
	}
}
