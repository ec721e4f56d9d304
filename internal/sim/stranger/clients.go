package stranger

import (
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"strings"
	"time"

	"github.com/gobwas/ws"

	"driftwood.example/driftwood/internal/sim/pace"
)

// clients holds what each kind does on one connection. It then connects again at once.
var clients = map[string]func(*Group, context.Context, net.Conn){
	"no_body": func(_ *Group, _ context.Context, conn net.Conn) {
		fmt.Fprint(conn, "GET /xrpc/_health HTTP/1.1\r\nHost: relay\r\nContent-Length: 1\r\n\r\n")
		_, _ = io.Copy(io.Discard, conn)
	},
	"hang_up": func(g *Group, ctx context.Context, conn net.Conn) {
		subscribe(conn, 1+rand.Int64N(max(g.Head(), 1)))
		_, _ = conn.Read(make([]byte, 1024))
		_ = pace.Sleep(ctx, 5*time.Millisecond)
	},
	// Like the stock clients, it reads to the relay's close, and never changes its cursor.
	"expired_cursor": func(_ *Group, _ context.Context, conn net.Conn) {
		subscribe(conn, 1)
		for answer, piece := "", make([]byte, 4096); !strings.Contains(answer, "OutdatedCursor") && !strings.HasSuffix(answer, "}\n"); {
			n, err := conn.Read(piece)
			answer = string(piece[:n])
			if err != nil {
				return
			}
		}
		_ = ws.WriteFrame(conn, ws.MaskFrame(ws.NewCloseFrame(nil)))
	},
}

func subscribe(conn net.Conn, cursor int64) {
	fmt.Fprintf(conn, "GET /xrpc/com.atproto.sync.subscribeRepos?cursor=%d HTTP/1.1\r\nHost: relay\r\nConnection: Upgrade\r\nUpgrade: websocket\r\n"+
		"Sec-WebSocket-Version: 13\r\nSec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==\r\n\r\n", cursor)
}

func (g *Group) playClients(ctx context.Context) error {
	subnet := rand.IntN(250)
	return g.each(ctx, func(ctx context.Context, index int) error {
		// Thousands of dials at one instant would stall the load and the consumers, which share this process.
		_ = pace.Sleep(ctx, time.Duration(index)*100*time.Microsecond)
		dialer := net.Dialer{LocalAddr: &net.TCPAddr{IP: loopback(subnet, index)}}
		for ctx.Err() == nil {
			conn, err := dialer.DialContext(ctx, "tcp", strings.TrimPrefix(g.Relay.URL, "http://"))
			if err != nil {
				_ = pace.Sleep(ctx, time.Second)
				continue
			}
			g.connections.Add(1)
			stop := context.AfterFunc(ctx, func() { conn.Close() })
			clients[g.Kind](g, ctx, conn)
			stop()
			conn.Close()
		}
		return nil
	})
}

// loopback gives each stranger an address of its own.
func loopback(subnet, index int) net.IP {
	return net.IPv4(127, byte(1+subnet), byte(index/250), byte(1+index%250))
}
