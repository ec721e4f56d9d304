package port

import (
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/system/files"
	"driftwood.example/driftwood/internal/system/wait"
)

func TestAPlainRequestForAFeedLearnsThatNoSocketIsFree(t *testing.T) {
	inner, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	_, consumers := files.Budget{Streams: 1, Consumers: 1}.NewSlots()
	server, listener := New(inner, Config{Requests: 4, Consumers: consumers, Log: slog.New(slog.DiscardHandler), Handler: Feed(http.NotFoundHandler())})
	go func() { _ = server.Serve(listener) }()
	defer server.Close()
	requireLine(t, send(t, inner.Addr().String(), "\r\n"), "404")
	require.True(t, consumers.TryTake())
	requireLine(t, send(t, inner.Addr().String(), "\r\n"), "503")
}

// besideSlowRequests serves a port at which so many addresses keep 200 long requests under way.
func besideSlowRequests(t *testing.T, addresses int) (addr, long string) {
	addr, part := serve(t, 300), strings.Repeat("x", 10<<10)
	var begun sync.WaitGroup
	begun.Add(200)
	for i := range 200 {
		go func() {
			began := sync.OnceFunc(begun.Done)
			for dialer := (net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 0, 0, byte(2+i%addresses))}}); wait.Sleep(t.Context(), 10*time.Millisecond); {
				if slow, err := dialer.Dial("tcp", addr); err == nil {
					for _, err = fmt.Fprint(slow, "GET /?x=", part); err == nil && wait.Sleep(t.Context(), 250*time.Millisecond); {
						began()
						_, err = fmt.Fprint(slow, part)
					}
					slow.Close()
				}
			}
		}()
	}
	begun.Wait()
	time.Sleep(time.Second)
	return addr, "Long: " + part + "\r\n\r\n"
}

func TestOneAddressWithSlowLongRequestsKeepsNoOtherOut(t *testing.T) {
	addr, long := besideSlowRequests(t, 1)
	for range 5 {
		requireLine(t, send(t, addr, long), "200")
	}
}

func TestManyAddressesWithSlowLongRequestsKeepNoOtherOut(t *testing.T) {
	addr, long := besideSlowRequests(t, 200)
	for range 3 {
		requireLine(t, send(t, addr, long), "200")
	}
}

func TestRequestsThatAreBeingAnsweredKeepTheirPlaces(t *testing.T) {
	inner, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	var arrived sync.WaitGroup
	arrived.Add(24)
	server, listener := NewForRequests(inner, http.HandlerFunc(func(http.ResponseWriter, *http.Request) { arrived.Done(); arrived.Wait() }), nil, 32, slog.New(slog.DiscardHandler))
	go func() { _ = server.Serve(listener) }()
	defer server.Close()
	var scrapes []net.Conn
	for range 24 {
		scrapes = append(scrapes, send(t, inner.Addr().String(), "\r\n"))
	}
	for _, scrape := range scrapes {
		requireLine(t, scrape, "200")
	}
}

func TestSilentConnectionsOfOneAddressGiveWayAtOnce(t *testing.T) {
	inner, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	server, listener := NewForRequests(inner, http.NotFoundHandler(), nil, 4, slog.New(slog.DiscardHandler))
	go func() { _ = server.Serve(listener) }()
	defer server.Close()
	slowProbe, dialer := send(t, inner.Addr().String(), ""), net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 0, 0, 2)}}
	for range 200 {
		silent, err := dialer.Dial("tcp", inner.Addr().String())
		require.NoError(t, err)
		defer silent.Close()
	}
	requireLine(t, send(t, inner.Addr().String(), "\r\n"), "404")
	fmt.Fprint(slowProbe, "\r\n")
	requireLine(t, slowProbe, "404")
}
