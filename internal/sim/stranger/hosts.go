package stranger

import (
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"net/http/httptest"
	"time"

	"github.com/gobwas/ws"
	"golang.org/x/sync/errgroup"

	"driftwood.example/driftwood/internal/sim/network/dagcbor"
	"driftwood.example/driftwood/internal/sim/network/frame"
	"driftwood.example/driftwood/internal/sim/network/keys"
	"driftwood.example/driftwood/internal/sim/network/mst"
	"driftwood.example/driftwood/internal/sim/network/repo"
	"driftwood.example/driftwood/internal/sim/pace"
)

const (
	hostPort = 11500
	// crawlsAtOnce is how many strangers ask to be crawled at a time.
	crawlsAtOnce = 32
	fragmentSize = 64 << 10
)

// stream writes to one subscriber. When it returns, the connection stays open.
type stream func(ctx context.Context, w io.Writer)

func (g *Group) playHosts(ctx context.Context) error {
	var send stream
	switch g.Kind {
	case "slow_frames":
		send = g.slowFrames()
	case "unfinished_frame":
		whole := ws.MustCompileFrame(ws.NewBinaryFrame(padding(int(g.Size))))
		send = once(whole[:len(whole)-1])
	case "unfinished_fragments":
		send = once(fragments(padding(int(g.Size))))
	case "dead_web":
		site := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusServiceUnavailable) }))
		defer site.Close()
		send = g.commitsOf(fmt.Sprint("did:web:localhost%3A", site.Listener.Addr().(*net.TCPAddr).Port))
	default:
		send = once(nil)
	}
	// A goroutine starts only in its turn, since thousands at once would stall the load's generator.
	all, ctx := errgroup.WithContext(ctx)
	turns := make(chan struct{}, crawlsAtOnce)
	for _, listener := range g.listeners {
		turns <- struct{}{}
		context.AfterFunc(ctx, func() { listener.Close() })
		all.Go(func() error {
			err := pace.Retry(ctx, time.Minute, func() error { return g.Relay.RequestCrawl(ctx, listener.Addr().String()) })
			<-turns
			for err == nil {
				var conn *net.TCPConn
				if conn, err = listener.AcceptTCP(); err == nil {
					// Thousands of full send buffers would take the cores and memory of the relay's own machine.
					_ = conn.SetWriteBuffer(fragmentSize)
					go g.serve(ctx, conn, send)
				}
			}
			if ctx.Err() != nil {
				return nil
			}
			return err
		})
	}
	return all.Wait()
}

// Listen opens the hosts' ports, until ctx ends. Call it before the load begins: for thousands it takes the whole process a while.
func (g *Group) Listen(ctx context.Context) error {
	if clients[g.Kind] != nil {
		return nil
	}
	subnet := rand.IntN(250)
	for i := range g.Count {
		listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: loopback(subnet, i), Port: hostPort})
		if err != nil {
			return fmt.Errorf("strangers %s: %w", g.Kind, err)
		}
		context.AfterFunc(ctx, func() { listener.Close() })
		g.listeners = append(g.listeners, listener)
	}
	return nil
}

// serve answers any request but a subscription with an error.
func (g *Group) serve(ctx context.Context, conn net.Conn, send stream) {
	ctx, hangUp := context.WithCancel(ctx)
	defer hangUp()
	context.AfterFunc(ctx, func() { conn.Close() })
	if _, err := ws.Upgrade(conn); err != nil {
		return
	}
	g.connections.Add(1)
	go send(ctx, counter{conn, g})
	for pings := make([]byte, 64); ; {
		if _, err := conn.Read(pings); err != nil {
			return
		}
	}
}

type counter struct {
	io.Writer
	group *Group
}

func (c counter) Write(p []byte) (int, error) {
	n, err := c.Writer.Write(p)
	c.group.bytes.Add(int64(n))
	return n, err
}

// padding is a sound message of a type that no relay knows.
func padding(size int) []byte {
	header := dagcbor.Uint(dagcbor.Text(dagcbor.Field(dagcbor.Map(nil, 2), "t", "#padding"), "op"), 1)
	return dagcbor.Bytes(dagcbor.Text(dagcbor.Map(header, 1), "bytes"), make([]byte, max(size-32, 0)))
}

// fragments leaves out the one that would end the message.
func fragments(message []byte) (wire []byte) {
	for op := ws.OpBinary; len(message) > 0; op = ws.OpContinuation {
		n := min(len(message), fragmentSize)
		wire, message = append(wire, ws.MustCompileFrame(ws.NewFrame(op, false, message[:n]))...), message[n:]
	}
	return wire
}

func once(wire []byte) stream {
	return func(_ context.Context, w io.Writer) { _, _ = w.Write(wire) }
}

func (g *Group) slowFrames() stream {
	wire := ws.MustCompileFrame(ws.NewBinaryFrame(padding(int(g.Size))))
	steps := min(int(g.Rate), 5) // in a second
	return func(ctx context.Context, w io.Writer) {
		for at, n := 0, ws.MaxHeaderSize; ctx.Err() == nil; at, n = (at+n)%len(wire), int(g.Rate)/steps {
			n = min(n, len(wire)-at)
			if _, err := w.Write(wire[at : at+n]); err != nil {
				return
			}
			_ = pace.Sleep(ctx, time.Second/time.Duration(steps))
		}
	}
}

// commitsOf sends a commit of the account under one new seq after another, as fast as they are read.
func (g *Group) commitsOf(did string) stream {
	account := repo.New(did, keys.Key{}, repo.NewTemplate(1, 10, 100))
	commit := account.Write(keys.NewRing(1), mst.TID(time.Now().UnixMicro())<<10, repo.Shape{Ops: 1, RecordBytes: int(g.Size)})
	event := frame.Commit(nil, commit, commit.AppendCAR(nil), time.Now(), frame.Omit{})
	return func(_ context.Context, w io.Writer) {
		var message []byte
		for seq := uint64(1); ; seq++ {
			message = event.Append(message[:0], seq)
			if ws.WriteFrame(w, ws.NewBinaryFrame(message)) != nil {
				return
			}
		}
	}
}
