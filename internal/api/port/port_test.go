package port

import (
	"bufio"
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"runtime"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/system/files"
	"driftwood.example/driftwood/internal/system/machine"
	"driftwood.example/driftwood/internal/system/work"
)

// serve answers 200, and echoes on a connection that asks for an upgrade.
func serve(t *testing.T, requests int) string {
	_, consumers := files.Budget{Streams: 1, Consumers: 1}.NewSlots()
	return serveWith(t, requests, consumers, nil)
}

func serveWith(t *testing.T, requests int, consumers *files.Slots, secure *tls.Config) string {
	inner, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	server, listener := New(inner, Config{
		Requests: requests, Consumers: consumers, TLS: secure, Log: slog.New(slog.DiscardHandler),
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

func TestACrowdOfSlowRequestsBorrowsSlotsAndGivesThemBack(t *testing.T) {
	const slots = 100
	hosts, consumers := files.Budget{Streams: slots, Hosts: slots, Consumers: slots}.NewSlots()
	addr, crowd := serveWith(t, 2, consumers, nil), make([]net.Conn, 40)
	for i := range crowd {
		crowd[i] = send(t, addr, "")
	}
	requireLine(t, send(t, addr, "Connection: close\r\n\r\n"), "200")
	for _, conn := range crowd {
		fmt.Fprint(conn, "Upgrade: echo\r\n\r\n")
		requireLine(t, conn, "101")
	}
	free := 0
	require.Eventually(t, func() bool {
		for hosts.TryTake() {
			free++
		}
		return free == slots-len(crowd)
	}, 8*time.Second, 10*time.Millisecond)
}

func TestBorrowedSlotsKeepNoConsumerOut(t *testing.T) {
	hosts, consumers := files.Budget{Streams: 8, Hosts: 8, Consumers: 8}.NewSlots()
	for range 4 {
		require.True(t, hosts.TryTake())
	}
	addr := serveWith(t, 2, consumers, nil)
	for range 10 {
		send(t, addr, "")
	}
	for _, want := range []string{"101", "101", "101", "101", "503"} {
		requireLine(t, send(t, addr, "Upgrade: echo\r\n\r\n"), want)
	}
}

func TestHandshakesThatFailOrStallKeepNoTurnAtTheCores(t *testing.T) {
	certified := httptest.NewTLSServer(nil)
	defer certified.Close()
	_, consumers := files.Budget{Streams: 1000, Consumers: 1000}.NewSlots()
	addr := serveWith(t, 2, consumers, certified.TLS)
	dial := func(config *tls.Config) error {
		conn, err := (&tls.Dialer{NetDialer: &net.Dialer{Timeout: 8 * time.Second}, Config: config}).DialContext(t.Context(), "tcp", addr)
		if err == nil {
			conn.Close()
		}
		return err
	}
	trusting := certified.Client().Transport.(*http.Transport).TLSClientConfig
	for range runtime.NumCPU() + 1 {
		require.ErrorContains(t, dial(&tls.Config{NextProtos: []string{"unknown"}}), "no application protocol")
		stalling, answered := trusting.Clone(), make(chan error, 2)
		stalling.VerifyConnection = func(tls.ConnectionState) error {
			answered <- nil
			<-t.Context().Done()
			return nil
		}
		go func() { answered <- dial(stalling) }()
		require.NoError(t, <-answered)
	}
	require.NoError(t, dial(trusting))
}

func TestABusyPortGreetsNoClientThatHasLeft(t *testing.T) {
	certified := httptest.NewTLSServer(nil)
	defer certified.Close()
	signed := make(chan string, 3)
	_, consumers := files.Budget{Streams: 10, Consumers: 10}.NewSlots()
	inner, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	server, secure := New(inner, Config{Requests: 10, Consumers: consumers, Log: slog.New(slog.DiscardHandler), TLS: &tls.Config{
		GetCertificate: func(hello *tls.ClientHelloInfo) (*tls.Certificate, error) {
			signed <- hello.ServerName
			return &certified.TLS.Certificates[0], nil
		},
	}})
	accepted := make(chan *conn, 3)
	server.ConnContext = func(ctx context.Context, c net.Conn) context.Context { accepted <- unwrap(c); return ctx }
	go func() { _ = server.Serve(secure) }()
	defer server.Close()

	for range machine.Cores() - 1 {
		defer work.Enter(work.Live).Leave()
	}
	last := work.Enter(work.Live)
	for _, name := range []string{"oldest", "newer", "impatient"} {
		client, err := net.Dial("tcp", inner.Addr().String())
		require.NoError(t, err)
		defer client.Close()
		go func() { _ = tls.Client(client, &tls.Config{ServerName: name}).Handshake() }()
		c := <-accepted
		require.Eventually(t, func() bool {
			c.listener.mu.Lock()
			defer c.listener.mu.Unlock()
			return c.queued
		}, 8*time.Second, time.Millisecond)
		if name == "impatient" {
			client.Close()
			require.Eventually(t, c.hungUp, 8*time.Second, time.Millisecond)
		}
	}
	last.Leave()
	require.ElementsMatch(t, []string{"newer", "oldest"}, []string{<-signed, <-signed})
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
