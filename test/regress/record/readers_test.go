//go:build regress

package record

import (
	"bufio"
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/fxamacker/cbor/v2"
	"github.com/gobwas/ws"
	"github.com/gobwas/ws/wsutil"

	"driftwood.example/driftwood/internal/sim/pace"
	"driftwood.example/driftwood/test/harness"
	"driftwood.example/driftwood/test/record"
)

// consume connects to one node after another, until the recording ends. It leaves a node that is silent, but waits longer for its only one.
func (r *run) consume(nodes []*harness.Node, attempt func(n *harness.Node, silence time.Duration)) {
	silence := 2 * time.Second
	if len(nodes) == 1 {
		silence = 30 * time.Second
	}
	r.clients.Go(func() {
		for i := 0; pace.Sleep(r.recording, 100*time.Millisecond) == nil; i++ {
			attempt(nodes[i%len(nodes)], silence)
		}
	})
}

// listen passes on one connection's messages, which it reuses. It returns the body of a refusal.
func (r *run) listen(url, key string, silence time.Duration, opened func(), take func([]byte)) (refusal string) {
	dialer := ws.Dialer{Timeout: 2 * time.Second, OnStatusError: func(_ int, _ []byte, answer io.Reader) {
		if response, err := http.ReadResponse(bufio.NewReader(answer), nil); err == nil {
			defer response.Body.Close()
			body, _ := io.ReadAll(response.Body)
			refusal = string(body)
		}
	}}
	if key != "" {
		dialer.Header = ws.HandshakeHeaderHTTP{"Authorization": {"Bearer " + key}}
	}
	conn, early, _, err := dialer.Dial(r.recording, "ws"+strings.TrimPrefix(url, "http"))
	if err != nil {
		return refusal
	}
	defer conn.Close()
	defer context.AfterFunc(r.recording, func() { conn.Close() })()
	source := io.Reader(conn)
	if early != nil {
		source = early
	}
	opened()
	messages := wsutil.NewClientSideReader(bufio.NewReaderSize(source, 1<<16))
	messages.OnIntermediate = wsutil.ControlFrameHandler(conn, ws.StateClientSide)
	for message := new(bytes.Buffer); ; message.Reset() {
		_ = conn.SetDeadline(time.Now().Add(silence)) // the read fails too
		header, err := messages.NextFrame()
		if err == nil && header.OpCode.IsControl() {
			err = messages.OnIntermediate(header, messages)
		} else if err == nil {
			if _, err = message.ReadFrom(messages); err == nil {
				take(message.Bytes())
			}
		}
		if err != nil {
			return ""
		}
	}
}

// reader is a consumer of the whole feed.
type reader struct {
	record.Reader
	// keys are used in turn: it takes the next when a quota ends its connection.
	keys []string
	// nap is how long it stops reading, once.
	nap time.Duration
	// decodes makes it the reader whose events are the record's Feed.
	decodes bool

	index  int
	cursor int64
}

var namedCursor = regexp.MustCompile(`from cursor (\d+)`)

// read starts a reader, and returns its place among the record's.
func (r *run) read(c reader, nodes ...*harness.Node) int {
	r.note(func() { c.index, r.Readers = len(r.Readers), append(r.Readers, c.Reader) })
	c.keys = append(c.keys, "")
	r.consume(nodes, func(n *harness.Node, silence time.Duration) {
		var conn *record.Connection
		url := fmt.Sprintf("%s/xrpc/com.atproto.sync.subscribeRepos?cursor=%d", n.URL, c.cursor)
		asked := r.now()
		r.listen(url, c.keys[0], silence, func() {
			r.note(func() {
				all := &r.Readers[c.index].Connections
				*all = append(*all, record.Connection{URL: n.URL, Follower: n.Follows != "", Opened: asked, History: len(r.Restores), Cursor: c.cursor})
				conn = &(*all)[len(*all)-1]
			})
		}, func(frame []byte) { r.takeFrame(&c, conn, frame) })
	})
	return c.index
}

func (r *run) takeFrame(c *reader, conn *record.Connection, frame []byte) {
	var body struct {
		Seq                  int64
		Name, Error, Message string
	}
	rest, err := cbor.UnmarshalFirst(frame, new(struct{}))
	if err != nil || cbor.Unmarshal(rest, &body) != nil {
		r.t.Errorf("%s got a frame that is not CBOR: %.200q", c.Name, frame)
	}
	switch {
	case body.Error != "":
		r.note(func() {
			conn.Error = body.Error
			if named := namedCursor.FindStringSubmatch(body.Message); body.Error == "QuotaExceeded" && named != nil {
				c.cursor, _ = strconv.ParseInt(named[1], 10, 64)
				c.keys = c.keys[1:]
			}
			for _, restore := range slices.Backward(r.Restores) {
				if body.Error == "OutdatedCursor" && restore.Seq <= c.cursor {
					c.cursor = restore.Seq
					break
				}
			}
		})
	case body.Name == "":
		got := record.Frame{At: r.now(), Seq: body.Seq, Hash: xxhash.Sum64(frame), Size: len(frame)}
		var e record.Event
		if c.cursor = body.Seq; c.decodes {
			e = r.decode(frame)
		}
		r.note(func() {
			if conn.Frames = append(conn.Frames, got); c.decodes {
				e.At, e.History = got.At, conn.History
				r.Feed = append(r.Feed, e)
				r.offerForLookup(e)
			}
		})
		_ = pace.Sleep(r.recording, c.nap)
		c.nap = 0
	}
}
