//go:build regress

// Package followers tests edges outside the cluster.
package followers

import (
	"bytes"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"net/http"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/gobwas/ws"
	"github.com/gobwas/ws/wsutil"
	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/atproto/cbor"
	"driftwood.example/driftwood/test/atptest"
	"driftwood.example/driftwood/test/harness"
)

func TestMain(m *testing.M) { harness.Main(m) }

const (
	whole     = "/xrpc/com.atproto.sync.subscribeRepos"
	records   = "/subscribe"
	recordsV2 = "/xrpc/network.bsky.jetstream.subscribeEvents"
	lease     = 5 * time.Minute
)

type world struct {
	t          *testing.T
	host       *harness.Host
	nodes      []*harness.Node
	origin     *harness.Node
	alice, bob *atptest.Account
	expired    int64 // the last seq that the test has let expire, or has lost
	metrics    map[*harness.Node]string
}

func newWorld(t *testing.T, nodes int, flags ...string) *world {
	harness.NeedsSimulation(t)
	directory := harness.NewDirectory(t)
	w := &world{t: t, host: harness.NewHost(t), alice: atptest.NewAccount("alice"), bob: atptest.NewAccount("bob"), metrics: map[*harness.Node]string{}}
	w.nodes = harness.StartRelay(t, directory.URL, nodes, flags...)
	w.origin = w.nodes[0]
	for _, n := range w.nodes {
		n.Flags = flags
	}
	for _, a := range []*atptest.Account{w.alice, w.bob} {
		directory.Publish(a.DID, a.Document(w.host.URL))
	}
	w.origin.Do(t, "hosts", "add", w.host.Name)
	return w
}

// follow starts a follower, whose key has that name.
func (w *world) follow(parent *harness.Node, name string, flags ...string) *harness.Node {
	f := harness.NewFollower(w.t, parent)
	w.metrics[f] = harness.FreeAddress(w.t)
	f.Flags = append(flags, "--metrics-listen", w.metrics[f])
	f.GetKey(w.t, w.origin, name)
	f.Start(w.t)
	harness.AwaitHealth(w.t, f)
	return f
}

// write has an account commit a record with a text, and so many bytes that do not compress.
func (w *world) write(a *atptest.Account, collection, text string, noise int) {
	padding := make([]byte, noise)
	_, _ = rand.Read(padding) // it never fails
	record := cbor.AppendBytes(append(cbor.AppendText([]byte("\xa2\x61a"), text), "\x61b"...), padding)
	commit := a.Commit(atptest.Write{Path: collection + "/" + rand.Text(), Record: record})
	w.host.Send(w.t, commit.Frame(w.host.Sent().Last().Seq+1), nil)
}

// post has both accounts write so many times, and returns the origin's whole feed once it has them.
func (w *world) post(count int) harness.History {
	for range count {
		w.write(w.alice, "test.often.post", "of alice", 100)
		w.write(w.bob, "test.often.like", "of bob", 100)
	}
	return w.sequenced()
}

func (w *world) sequenced() harness.History {
	sent := w.host.Sent()
	return harness.Follow(w.t, w.origin.URL, w.expired).Await(w.t, "both accounts' heads", func(h harness.History) bool {
		return h.Head(w.alice.DID) == sent.Head(w.alice.DID) && h.Head(w.bob.DID) == sent.Head(w.bob.DID)
	})
}

func (w *world) cut(f *harness.Node) {
	harness.Cut(w.t, f.Listen, strings.TrimPrefix(f.Follows, "http://"))
}

// metric adds up a family's samples that have a text in their labels.
func (w *world) metric(n *harness.Node, name, labels string) (sum float64) {
	var text string
	if address, follows := w.metrics[n]; follows {
		_, text = get(w.t, "http://"+address+"/metrics")
	} else {
		text = n.Metrics(w.t)
	}
	for _, match := range regexp.MustCompile(`(?m)^`+name+`(\{.*\})? (\S+)$`).FindAllStringSubmatch(text, -1) {
		if value, _ := strconv.ParseFloat(match[2], 64); strings.Contains(match[1], labels) {
			sum += value
		}
	}
	return sum
}

// awaitFiled waits until a follower's copies are on its disk, and no longer in its memory.
func (w *world) awaitFiled(f *harness.Node) {
	harness.Await(w.t, func() error {
		if w.metric(f, "driftwood_edge_cache_bytes", "memory") > 0 || w.metric(f, "driftwood_edge_cache_bytes", "disk") == 0 {
			return errors.New("the follower's copies are not all on its disk")
		}
		return nil
	})
}

func get(t *testing.T, url string) (status int, body string) {
	return call(t, http.MethodGet, url, "", nil)
}

func call(t *testing.T, method, url, key string, body []byte) (status int, _ string) {
	request, err := http.NewRequestWithContext(t.Context(), method, url, bytes.NewReader(body))
	require.NoError(t, err)
	if key != "" {
		request.Header.Set("Authorization", "Bearer "+key)
	}
	answer, err := http.DefaultTransport.RoundTrip(request)
	require.NoError(t, err)
	defer answer.Body.Close()
	text, err := io.ReadAll(answer.Body)
	require.NoError(t, err)
	return answer.StatusCode, string(text)
}

func requireAnswer(t *testing.T, url string, status int, text string) {
	t.Helper()
	got, body := get(t, url)
	require.Equal(t, status, got, body)
	require.Contains(t, body, text)
}

// tap is one connection to any feed. It keeps every message as it came, notices too.
type tap struct {
	t        *testing.T
	mu       sync.Mutex
	messages []string
	ended    error
}

func (w *world) tap(n *harness.Node, path, query string, args ...any) *tap {
	w.t.Helper()
	conn, early, _, err := ws.Dial(w.t.Context(), "ws://"+n.Listen+path+"?"+fmt.Sprintf(query, args...))
	require.NoError(w.t, err)
	w.t.Cleanup(func() { conn.Close() })
	var input io.Reader = conn
	if early != nil {
		input = early
	}
	c := &tap{t: w.t}
	go func() {
		for err := error(nil); err == nil; {
			var message []byte
			message, _, err = wsutil.ReadServerData(struct {
				io.Reader
				io.Writer
			}{input, conn})
			c.mu.Lock()
			if c.ended = err; err == nil {
				c.messages = append(c.messages, string(message))
			}
			c.mu.Unlock()
		}
	}()
	return c
}

func (c *tap) now() (messages []string, ended error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	return slices.Clone(c.messages), c.ended
}

// await returns the messages up to the first that has a text.
func (c *tap) await(text string) (messages []string) {
	c.t.Helper()
	harness.Await(c.t, func() error {
		all, ended := c.now()
		i := slices.IndexFunc(all, func(m string) bool { return strings.Contains(m, text) })
		if messages = all[:i+1]; i >= 0 {
			return nil
		}
		require.NoError(c.t, ended, "waiting for %q, after %d messages that end with %.300q", text, len(all), all[max(0, len(all)-2):])
		return fmt.Errorf("no message of %d has %q", len(all), text)
	})
	return messages
}

// awaitEnd returns all messages, and how the connection has ended.
func (c *tap) awaitEnd() (messages []string, ended error) {
	c.t.Helper()
	harness.Await(c.t, func() error {
		if messages, ended = c.now(); ended == nil {
			return errors.New("the stream is still open")
		}
		return nil
	})
	return messages, ended
}

// settled returns the messages once none has come for a second, without those of progress.
func (c *tap) settled() []string {
	for count := -1; ; time.Sleep(time.Second) {
		messages, ended := c.now()
		if require.NoError(c.t, ended); len(messages) == count {
			return events(messages)
		}
		count = len(messages)
	}
}

var notice = regexp.MustCompile(`(?s)^.{0,6}#info|"kind":"(progress|info)"|#info"`)

func events(messages []string) []string {
	return slices.DeleteFunc(slices.Clone(messages), notice.MatchString)
}

func frames(history harness.History) (all []string) {
	for _, e := range history {
		all = append(all, string(e.Frame))
	}
	return all
}

// timesOf returns the time_us of each message of the records feed.
func timesOf(messages []string) (times []int64) {
	for _, m := range messages {
		micros, _ := strconv.ParseInt(regexp.MustCompile(`"time_us":(\d+)`).FindStringSubmatch(m)[1], 10, 64)
		times = append(times, micros)
	}
	return times
}
