//go:build regress

package access

import (
	"bufio"
	"crypto/rand"
	"io"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/gobwas/ws"
	"github.com/gobwas/ws/wsutil"
	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/atproto/cbor"
	"driftwood.example/driftwood/test/atptest"
	"driftwood.example/driftwood/test/harness"
)

func TestOneSlowReaderCostsNoPromptConsumerItsConnection(t *testing.T) {
	require.Zero(t, closedBesideSlowReaders(t, 1, 5*scale, false), "prompt consumers were closed with 1001")
}

// closedBesideSlowReaders counts how often an edge moves its narrow consumers in 30 s. Slow readers that are returning dial it again.
func closedBesideSlowReaders(t *testing.T, slowReaders, narrow int, returning bool) int64 {
	harness.NeedsReal(t, "it needs the kernel's socket buffers")
	w := newWorld(t, 3, "DRIFTWOOD_PLC_UNLIMITED=false")
	edge := "ws://" + w.nodes[0].Listen
	var closed atomic.Int64
	for range narrow {
		go func() {
			for t.Context().Err() == nil {
				conn, early, _, err := ws.Dial(t.Context(), edge+"/subscribe?wantedCollections=com.example.rare")
				if err != nil {
					return
				}
				if early == nil {
					early = bufio.NewReader(conn)
				}
				for err == nil {
					_, _, err = wsutil.ReadServerData(struct {
						io.Reader
						io.Writer
					}{early, conn})
				}
				if conn.Close(); strings.Contains(err.Error(), "1001") {
					closed.Add(1)
				}
			}
		}()
	}
	for range slowReaders {
		slow, _, _, err := ws.Dial(t.Context(), edge+repos)
		require.NoError(t, err)
		go func() { // ten events a second, of about twenty
			for {
				if _, err := wsutil.ReadServerBinary(slow); err != nil {
					if slow.Close(); !returning {
						return
					} else if slow, _, _, err = ws.Dial(t.Context(), edge+repos); err != nil {
						return
					}
				}
				time.Sleep(100 * time.Millisecond)
			}
		}()
	}
	for began := time.Now(); time.Since(began) < 30*time.Second; time.Sleep(50 * time.Millisecond) {
		noise := make([]byte, 30_000)
		w.host.Send(t, w.account.Commit(atptest.Write{Path: "a.b.c/" + rand.Text(), Record: cbor.AppendBytes([]byte("\xa1\x61a"), noise)}).Frame(w.host.Sent().Last().Seq+1), nil)
	}
	return closed.Load()
}
