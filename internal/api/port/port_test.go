package port

import (
	"bufio"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"os"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/system/files"
)

// serve answers 200, and echoes on a connection that asks for an upgrade.
func serve(t *testing.T, requests int) string {
	inner, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	_, consumers := files.Budget{Streams: 1, Consumers: 1}.NewSlots()
	server, listener := New(inner, Config{
		Requests: requests, Consumers: consumers, Log: slog.New(slog.DiscardHandler),
		Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if r.Header.Get("Authorization") != "" {
				defer Spare(r)()
				_, _ = io.Copy(io.Discard, r.Body)
			} else if r.Header.Get("Upgrade") != "" {
				conn, _, _ := http.NewResponseController(w).Hijack()
				go func() {
					defer conn.Close()
					_, _ = io.Copy(conn, io.MultiReader(strings.NewReader("HTTP/1.1 101 \r\n"), conn))
				}()
			}
		}),
	})
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(func() { server.Close() })
	return inner.Addr().String()
}

func send(t *testing.T, addr, headers string) net.Conn {
	conn, err := net.Dial("tcp", addr)
	require.NoError(t, err)
	t.Cleanup(func() { conn.Close() })
	require.NoError(t, conn.SetDeadline(time.Now().Add(8*time.Second))) // before any of the server's
	fmt.Fprintf(conn, "GET / HTTP/1.1\r\nHost: relay\r\n%s", headers)
	return conn
}

func requireLine(t *testing.T, conn net.Conn, want string) {
	t.Helper()
	line, err := bufio.NewReader(conn).ReadString('\n')
	require.NoError(t, err)
	require.Contains(t, line, want)
}

func requireClosed(t *testing.T, conn net.Conn) {
	t.Helper()
	_, err := io.ReadAll(conn)
	require.NotErrorIs(t, err, os.ErrDeadlineExceeded)
}

func TestUnfinishedRequestsGiveWayAndConsumersDoNot(t *testing.T) {
	addr := serve(t, 4)
	consumer := send(t, addr, "Upgrade: echo\r\n\r\n")
	requireLine(t, consumer, "101")
	var unfinished []net.Conn
	for range 8 {
		unfinished = append(unfinished, send(t, addr, "Content-Length: 1\r\n\r\n"))
	}
	requireLine(t, send(t, addr, "\r\n"), "200")
	for _, conn := range unfinished[:5] {
		requireClosed(t, conn)
	}
	requireLine(t, send(t, addr, "Upgrade: echo\r\n\r\n"), "503")
	fmt.Fprintln(consumer, "still here")
	requireLine(t, consumer, "still here")
	consumer.Close()
	require.Eventually(t, func() bool {
		line, _ := bufio.NewReader(send(t, addr, "Upgrade: echo\r\n\r\n")).ReadString('\n')
		return strings.Contains(line, "101")
	}, 8*time.Second, 10*time.Millisecond, "its slot is given back")
}

func TestALargeRequestThatStallsGivesWay(t *testing.T) {
	addr := serve(t, 100)
	small, largest := send(t, addr, ""), send(t, addr, "X: "+strings.Repeat("x", maxHeaderBytes-100))
	for range 16 {
		send(t, addr, "X: "+strings.Repeat("x", maxHeaderBytes/4))
	}
	requireClosed(t, largest)
	fmt.Fprint(small, "\r\n")
	requireLine(t, small, "200")
}

func TestASparedRequestOutlastsNewerOnes(t *testing.T) {
	addr := serve(t, 2)
	long := send(t, addr, "Authorization: x\r\nContent-Length: 1\r\n\r\n")
	first := send(t, addr, "")
	for range 3 {
		send(t, addr, "")
	}
	requireClosed(t, first)
	fmt.Fprint(long, "x")
	requireLine(t, long, "200")
	for range 4 {
		send(t, addr, "")
	}
	requireClosed(t, long)
}

func TestACrowdOfLargeRequestsAllGetIn(t *testing.T) {
	const part = 32 << 10
	addr, crowd := serve(t, 100), make([]net.Conn, 12)
	var sending sync.WaitGroup
	defer sending.Wait()
	for i := range crowd {
		crowd[i] = send(t, addr, "X: ")
		sending.Go(func() {
			for range maxHeaderBytes/part - 1 {
				fmt.Fprint(crowd[i], strings.Repeat("x", part))
				time.Sleep(10 * time.Millisecond)
			}
			fmt.Fprint(crowd[i], "\r\n\r\n")
		})
	}
	for _, conn := range crowd {
		requireLine(t, conn, "200")
	}
}

// G12.
func TestTheWaitInLineIsNotTakenFromARequestsTime(t *testing.T) {
	const allowed = 2 * time.Second
	t.Parallel()
	inner, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer inner.Close()
	_, port := New(inner, Config{Requests: 4, Log: slog.New(slog.DiscardHandler)})
	others, err := port.(*listener).large.TakeMany(t.Context(), 100, func() {})
	require.NoError(t, err)
	send(t, inner.Addr().String(), strings.Repeat("x", 4*smallBytes))
	served, err := port.Accept()
	require.NoError(t, err)
	defer served.Close()

	require.NoError(t, served.SetReadDeadline(time.Now().Add(allowed)))
	time.AfterFunc(allowed+100*time.Millisecond, others.Leave)
	read, err := io.Copy(io.Discard, struct{ io.Reader }{served})
	require.Greater(t, read, int64(4*smallBytes))
	require.ErrorIs(t, err, os.ErrDeadlineExceeded, "its own time still runs out")
}

func TestIdleConnectionsGiveWayToRequests(t *testing.T) {
	addr := serve(t, 2)
	for range 6 {
		requireLine(t, send(t, addr, "\r\n"), "200")
	}
}
