package harness

import (
	"context"
	"fmt"
	"io"
	"strings"
	"testing"
	"time"

	"github.com/gobwas/ws"
	"github.com/gobwas/ws/wsutil"

	"driftwood.example/driftwood/internal/system/wait"
)

// Follow is Subscribe for a node that may refuse or close connections, as during an election.
// It connects again after its last event, as a consumer does. Only an error frame ends it.
func Follow(t *testing.T, url string, cursor int64) *Feed {
	f := &Feed{changed: make(chan struct{})}
	go func() {
		for pause := time.Duration(0); wait.Sleep(t.Context(), pause); pause = 100 * time.Millisecond {
			history, _, ended := f.state()
			if ended != nil {
				return
			}
			f.follow(t.Context(), url, max(cursor, history.Last().Seq))
		}
	}()
	return f
}

func (f *Feed) follow(ctx context.Context, url string, cursor int64) {
	conn, err := dialFeed(ctx, url, cursor)
	if err != nil {
		return
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { conn.Close() })()
	for {
		if frame, err := wsutil.ReadServerBinary(conn); err != nil || !f.add(Decode(frame)) {
			return
		}
	}
}

func dialFeed(ctx context.Context, url string, cursor int64) (io.ReadWriteCloser, error) {
	return dial(ctx, fmt.Sprintf("%s/xrpc/com.atproto.sync.subscribeRepos?cursor=%d", url, cursor))
}

func dial(ctx context.Context, url string) (io.ReadWriteCloser, error) {
	conn, early, _, err := ws.Dial(ctx, "ws"+strings.TrimPrefix(url, "http"))
	if early == nil {
		return conn, err
	}
	return struct {
		io.Reader
		io.WriteCloser
	}{early, conn}, err
}
