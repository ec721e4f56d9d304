package outbound

import (
	"bufio"
	"context"
	"errors"
	"net"
	"net/http"
	"runtime"
	"strconv"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/gobwas/ws"
	"github.com/stretchr/testify/require"
	"golang.org/x/time/rate"

	"driftwood.example/driftwood/internal/system/places"
)

func TestAPageIsBoundedInEntries(t *testing.T) {
	page := func(entries int) ([]Repo, string, error) {
		client, host := local(t, answering(200, `{"cursor":"c","repos":[`+strings.TrimSuffix(strings.Repeat("{},", entries), ",")+`]}`))
		return client.ListRepos(t.Context(), host, "")
	}
	_, _, err := page(1_000_000)
	require.ErrorIs(t, err, ErrTooLarge)
	for _, entries := range []int{0, 30_000} {
		repos, next, err := page(entries)
		require.NoError(t, err)
		require.Len(t, repos, entries)
		require.Equal(t, "c", next, "an empty page does not end the list")
	}
}

func TestALargeAnswerThatStallsGivesWay(t *testing.T) {
	client, host := local(t, func(w http.ResponseWriter, r *http.Request) {
		_, _ = w.Write(make([]byte, 4*maxAnswer))
		if r.URL.Path == "/stall" {
			<-r.Context().Done()
		}
	})
	client.large = places.New(1, 200*time.Millisecond)
	stalled := make(chan error, 1)
	go func() {
		_, err := client.Get(t.Context(), client.HostURL(host)+"/stall", maxPage)
		stalled <- err
	}()
	for len(stalled) == 0 {
		body, err := client.Get(t.Context(), client.HostURL(host), maxPage)
		require.True(t, len(body) == 4*maxAnswer || errors.Is(err, errGaveWay), err)
	}
	require.ErrorIs(t, <-stalled, errGaveWay)
}

func TestFramesThatGiveNoMessageAreReadSlowly(t *testing.T) {
	for name, c := range map[string]struct {
		first, repeated ws.Frame
		cost            int
	}{
		"pongs":           {ws.NewPongFrame(nil), ws.NewPongFrame(make([]byte, 125)), frameCost},
		"an endless skip": {ws.NewFrame(ws.OpBinary, false, make([]byte, MaxMessage+1)), ws.NewFrame(ws.OpContinuation, false, make([]byte, 1<<20)), 1 << 20},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var sent atomic.Int64
			start := time.Now()
			stream := subscribe(t, func(conn net.Conn) {
				_ = conn.(*net.TCPConn).SetWriteBuffer(64 << 10)
				for frame := c.first; ws.WriteFrame(conn, frame) == nil; frame = c.repeated {
					sent.Add(int64(len(frame.Payload)))
				}
			})
			_ = stream.wire.raw.Control(func(fd uintptr) { _ = syscall.SetsockoptInt(int(fd), syscall.SOL_SOCKET, syscall.SO_RCVBUF, 64<<10) })
			time.AfterFunc(time.Second, func() { stream.Close() })
			for _, err := stream.Receive(Allocate); errors.Is(err, ErrUnreadable); {
				_, err = stream.Receive(Allocate)
			}
			allowed := (wasteBurst + wasteRate*time.Since(start).Seconds()) / float64(c.cost) * float64(len(c.repeated.Payload))
			require.Less(t, float64(sent.Load()), allowed+1<<20)
		})
	}
}

func TestFramesAmongMessagesAreNotPaced(t *testing.T) {
	const messages = 2 * wasteBurst / frameCost
	stream := subscribe(t, func(conn net.Conn) {
		for range messages {
			send(conn, ws.NewFrame(ws.OpBinary, false, nil), ws.NewFrame(ws.OpContinuation, false, make([]byte, 15)),
				ws.NewPongFrame(nil), ws.NewFrame(ws.OpContinuation, true, make([]byte, 30)))
		}
	})
	stream.waste = rate.NewLimiter(rate.Every(time.Hour), 4*frameCost)
	defer time.AfterFunc(time.Minute, func() { stream.Close() }).Stop()
	for range messages {
		requireNext(t, stream, make([]byte, 45))
	}
}

func TestAHeaderThatStallsIsNotHeldParsed(t *testing.T) {
	const servers = 100
	header := []byte("HTTP/1.1 101 \r\n")
	for i := int64(0); len(header) < maxHeaderBytes-100; i++ {
		header = append(strconv.AppendInt(header, i, 36), ":\n"...)
	}
	live := func() int {
		var stats runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&stats)
		return int(stats.HeapAlloc)
	}
	sent := make(chan struct{})
	client := New(Config{AllowPrivate: true, Dial: func(context.Context, string, string) (net.Conn, error) {
		ours, theirs := net.Pipe()
		go func() {
			_, _ = http.ReadRequest(bufio.NewReader(theirs))
			_, _ = theirs.Write(header)
			_, _ = theirs.Write([]byte("x")) // it returns once all before has been taken in
			sent <- struct{}{}
		}()
		return ours, nil
	}})
	before := live()
	for range servers {
		go func() { _, _ = client.Subscribe(t.Context(), "localhost:1", 0) }()
		<-sent
	}
	require.Less(t, (live()-before)/servers, 32<<10)
}

func TestHeadersAndCursorsAreBounded(t *testing.T) {
	client, host := local(t, func(w http.ResponseWriter, r *http.Request) {
		if strings.HasSuffix(r.URL.Path, "listRepos") {
			_, _ = w.Write([]byte(`{"cursor":"` + strings.Repeat("c", 1<<20) + `"}`))
		} else {
			w.Header().Set("X", strings.Repeat("x", 17<<10))
		}
	})
	_, _, err := client.ListRepos(t.Context(), host, "")
	require.ErrorIs(t, err, ErrTooLarge)
	_, err = client.Subscribe(t.Context(), host, 0)
	require.ErrorIs(t, err, ErrTooLarge)
	_, err = client.Get(t.Context(), client.HostURL(host), maxAnswer)
	require.ErrorContains(t, err, "headers exceeded")
}
