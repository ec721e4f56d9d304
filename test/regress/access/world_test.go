//go:build regress

// Package access tests keys, plans and usage on whole nodes.
package access

import (
	"bufio"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/gobwas/ws"
	"github.com/gobwas/ws/wsutil"
	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/api/wire"
	"driftwood.example/driftwood/internal/atproto/cbor"
	"driftwood.example/driftwood/internal/atproto/event"
	"driftwood.example/driftwood/test/atptest"
	"driftwood.example/driftwood/test/harness"
)

func TestMain(m *testing.M) { harness.Main(m) }

const (
	repos = "/xrpc/com.atproto.sync.subscribeRepos"
	// pastLive is more than the time for which events count as live.
	pastLive = 12 * time.Second
)

// world is a relay that reads one account.
type world struct {
	t       *testing.T
	host    *harness.Host
	account *atptest.Account
	nodes   []*harness.Node
}

func newWorld(t *testing.T, count int, env ...string) *world {
	t.Parallel()
	if left := time.Until(time.Now().Truncate(24 * time.Hour).Add(24 * time.Hour)); left < 15*time.Minute { // quotas begin again at midnight
		time.Sleep(left)
	}
	directory := harness.NewDirectory(t)
	w := &world{t: t, host: harness.NewHost(t), account: atptest.NewAccount("author")}
	directory.Publish(w.account.DID, w.account.Document(w.host.URL))
	for range count {
		w.nodes = append(w.nodes, harness.NewNode(t, directory.URL))
	}
	if count > 1 {
		harness.Link(w.nodes...)
	}
	for _, n := range w.nodes {
		n.Env = append(n.Env, env...)
		n.Start(t)
	}
	if count > 1 {
		w.do("cluster", "init")
	}
	harness.AwaitHealth(t, w.nodes...)
	w.do("hosts", "add", w.host.Name)
	return w
}

func (w *world) do(args ...string) string {
	w.t.Helper()
	return strings.TrimSpace(w.nodes[0].Do(w.t, args...))
}

// key adds one with a plan of its own name.
func (w *world) key(name string, quotas ...string) string {
	w.do(append([]string{"plans", "set", name}, quotas...)...)
	return w.do("keys", "add", name, "--plan", name)
}

// write relays commits of 5 KB that do not compress.
func (w *world) write(count int) { w.writeSized(count, 5000) }

func (w *world) writeSized(count, size int) {
	for i := range count {
		noise := make([]byte, size)
		_, _ = rand.Read(noise) // it never fails
		commit := w.account.Commit(atptest.Write{Path: "a.b.c/" + rand.Text(), Record: cbor.AppendBytes([]byte("\xa1\x61a"), noise)})
		var export []byte
		if i == count-1 {
			export = w.account.Export(0)
		}
		w.host.Send(w.t, commit.Frame(w.host.Sent().Last().Seq+1), export)
	}
	w.nodes[0].AwaitCursor(w.t, w.host.URL, w.host.Sent().Last().Seq)
}

func listed[T any](t *testing.T, n *harness.Node, args ...string) (items []T) {
	require.NoError(t, json.Unmarshal([]byte(n.Do(t, append(args, "--json")...)), &items))
	return items
}

func (w *world) usage(n *harness.Node, key string) wire.Usage {
	all := listed[wire.Usage](w.t, n, "usage", "--by", "key")
	return append(slices.DeleteFunc(all, func(u wire.Usage) bool { return u.Key != key }), wire.Usage{Key: key})[0]
}

func (w *world) awaitUsage(n *harness.Node, want wire.Usage) {
	w.t.Helper()
	harness.Await(w.t, func() error {
		if got := w.usage(n, want.Key); got != want {
			return fmt.Errorf("the usage is %+v, and not %+v", got, want)
		}
		return nil
	})
}

type answer struct {
	status int
	header http.Header
	body   string
}

// ask makes a plain request. A feed that would admit it answers 426.
func (w *world) ask(n *harness.Node, method, target, key, body string) answer {
	request, err := http.NewRequestWithContext(w.t.Context(), method, n.URL+target, strings.NewReader(body))
	require.NoError(w.t, err)
	if key != "" {
		request.Header.Set("Authorization", "Bearer "+key)
	}
	response, err := http.DefaultClient.Do(request)
	require.NoError(w.t, err)
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	require.NoError(w.t, err)
	return answer{response.StatusCode, response.Header, string(text)}
}

func (w *world) get(n *harness.Node, target, key string) answer {
	return w.ask(n, http.MethodGet, target, key, "")
}

// stream is a connection to subscribeRepos.
type stream struct {
	t *testing.T

	mu     sync.Mutex
	events harness.History
	bytes  int64 // of the events, as they were sent
	ending string
	ended  bool
}

func (w *world) subscribe(n *harness.Node, query string) *stream {
	w.t.Helper()
	conn, early, _, err := ws.Dial(w.t.Context(), "ws://"+n.Listen+repos+"?"+query)
	require.NoError(w.t, err)
	w.t.Cleanup(func() { conn.Close() })
	if early == nil {
		early = bufio.NewReader(conn)
	}
	s := &stream{t: w.t}
	go func() {
		for s.add(wsutil.ReadServerBinary(bufio.NewReadWriter(early, bufio.NewWriter(conn)))) {
			continue
		}
		conn.Close()
	}()
	return s
}

func (s *stream) add(frame []byte, err error) (goesOn bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.ended = err != nil; s.ended {
		return false
	}
	if e, err := harness.Decode(frame); err == nil {
		s.events, s.bytes = append(s.events, e), s.bytes+int64(len(frame)+ws.HeaderSize(ws.Header{Length: int64(len(frame))}))
	} else if notice, err := event.Parse(frame); err == nil && notice.Kind == event.Error {
		s.ending = notice.Name + ": " + notice.Message
	}
	return true
}

func (s *stream) await(what string, met func() bool) {
	s.t.Helper()
	harness.Await(s.t, func() error {
		s.mu.Lock()
		defer s.mu.Unlock()
		if !met() {
			return errors.New(fmt.Sprint("no ", what, " after ", len(s.events), " events. ", s.ending))
		}
		return nil
	})
}

// awaitHead returns the events and their bytes.
func (s *stream) awaitHead(a *atptest.Account) (events harness.History, bytes int64) {
	s.t.Helper()
	s.await("head", func() bool {
		events, bytes = s.events, s.bytes
		return events.Head(a.DID).CID == a.Head.Commit.String()
	})
	return events, bytes
}

// awaitEnd returns the error that the relay gave. The stream changes no more.
func (s *stream) awaitEnd() string {
	s.t.Helper()
	s.await("end", func() bool { return s.ended })
	return s.ending
}
