package harness

import (
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/gobwas/ws/wsutil"
	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/system/wait"
)

// Message is one of Jetstream's second version.
type Message struct {
	Kind                             string `json:"$type"`
	Seq                              int64
	DID, Name                        string
	Operation, Collection, Rkey, CID string
	Record                           json.RawMessage
	Account                          struct{ Active bool }
	Text                             string `json:"-"`
}

// Messages are in the order in which they came.
type Messages []Message

// Of returns an account's messages, of any of some kinds.
func (ms Messages) Of(did string, kinds ...string) Messages {
	return slices.DeleteFunc(slices.Clone(ms), func(m Message) bool { return m.DID != did || len(kinds) > 0 && !slices.Contains(kinds, m.Kind) })
}

// Copy applies the messages as the protocol says, and returns an account's CIDs by path. It drops an
// inactive account, as an app may. It fails for a create that undoes, or repeats, an op since the last sync.
func (ms Messages) Copy(did string) (map[string]string, error) {
	records, written := map[string]string{}, map[string]bool{}
	for _, m := range ms.Of(did) {
		path := m.Collection + "/" + m.Rkey
		switch {
		case m.Kind == "sync", m.Kind == "account" && !m.Account.Active:
			clear(records)
			clear(written)
		case m.Kind != "commit":
		case m.Operation == "create" && written[path]:
			return nil, fmt.Errorf("%s is created after it was written, at seq %d", path, m.Seq)
		case m.Operation == "delete":
			delete(records, path)
			written[path] = true
		default:
			records[path], written[path] = m.CID, true
		}
	}
	return records, nil
}

// Mirror follows the second version from its oldest event, at one node after another. It is safe for concurrent use.
type Mirror struct {
	mu       sync.Mutex
	messages Messages
}

// NewMirror reads until the test ends. The query may be empty.
func NewMirror(t *testing.T, query string, nodes ...*Node) *Mirror {
	m := new(Mirror)
	go func() {
		for i := 0; wait.Sleep(t.Context(), time.Duration(min(i, 1))*100*time.Millisecond); i++ {
			m.follow(t.Context(), secondVersion(nodes[i%len(nodes)], query))
		}
	}()
	return m
}

func secondVersion(n *Node, query string) string {
	return n.URL + "/xrpc/network.bsky.jetstream.subscribeEvents?" + query
}

// FirstMessage returns that of a new connection, even if it is a notice.
func FirstMessage(t *testing.T, query string, n *Node) Message {
	t.Helper()
	conn, err := dial(t.Context(), secondVersion(n, query))
	require.NoError(t, err)
	defer conn.Close()
	text, err := wsutil.ReadServerText(conn)
	require.NoError(t, err)
	var envelope struct{ Payload Message }
	require.NoError(t, json.Unmarshal(text, &envelope))
	return envelope.Payload
}

// Messages returns those so far, without the notices that name no account.
func (m *Mirror) Messages() Messages {
	m.mu.Lock()
	defer m.mu.Unlock()
	return slices.Clip(m.messages)
}

// Await returns the messages so far, once they pass a check.
func (m *Mirror) Await(t *testing.T, check func(Messages) error) (messages Messages) {
	t.Helper()
	Await(t, func() error {
		messages = m.Messages()
		return check(messages)
	})
	return messages
}

// RequireMessages checks that a node's replay begins with the same text as some messages.
func RequireMessages(t *testing.T, want Messages, query string, n *Node) {
	t.Helper()
	require.NotEmpty(t, want)
	got := NewMirror(t, query, n).Await(t, func(got Messages) error {
		if len(got) < len(want) {
			return fmt.Errorf("%d of %d messages", len(got), len(want))
		}
		return nil
	})
	for i := range want {
		require.Equal(t, want[i].Text, got[i].Text, query)
	}
}

func (m *Mirror) follow(ctx context.Context, url string) {
	var cursor int64
	if had := m.Messages(); len(had) > 0 {
		cursor = had[len(had)-1].Seq + 1
	}
	conn, err := dial(ctx, fmt.Sprint(url, "&cursor=", cursor))
	if err != nil {
		return
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { conn.Close() })()
	for {
		var envelope struct{ Payload Message }
		text, err := wsutil.ReadServerText(conn)
		if err != nil || json.Unmarshal(text, &envelope) != nil {
			return
		}
		if message := envelope.Payload; message.DID != "" {
			_, message.Kind, _ = strings.Cut(message.Kind, "#")
			message.Text = string(text)
			m.mu.Lock()
			m.messages = append(m.messages, message)
			m.mu.Unlock()
		}
	}
}
