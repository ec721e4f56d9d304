package rpc_test

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/cluster/rpc"
	"driftwood.example/driftwood/internal/cluster/rpc/mux"
)

const secret = "a secret for the tests"

var errExample = rpc.NewError("an example")

// parcel has as many attachments as it has items.
type parcel struct {
	Label string
	Items []item
}

type item struct {
	Data []byte `cbor:"-"`
}

func (p *parcel) Attachments() []*[]byte {
	var fields []*[]byte
	for i := range p.Items {
		fields = append(fields, &p.Items[i].Data)
	}
	return fields
}

var (
	echo    = rpc.Method[parcel, parcel]{Name: "test.Echo", Lane: rpc.Live}
	numbers = rpc.Stream[int, int]{Name: "test.Numbers"}
)

func listen(tb testing.TB, addr, secret string) *rpc.Network {
	listener, err := net.Listen("tcp", addr)
	require.NoError(tb, err)
	network, err := rpc.New(listener, listener.Addr().String(), secret)
	require.NoError(tb, err)
	tb.Cleanup(network.Close)
	return network
}

func newNode(tb testing.TB) *rpc.Network { return listen(tb, "127.0.0.1:0", secret) }

func serveEcho(n *rpc.Network) *rpc.Network {
	echo.Handle(n, func(_ context.Context, p *parcel) (*parcel, error) { return p, nil })
	return n
}

// bothWays runs a test within one node and between two, which must behave alike.
func bothWays(t *testing.T, test func(t *testing.T, caller, server *rpc.Network)) {
	t.Run("local", func(t *testing.T) {
		lone := rpc.NewLone()
		defer lone.Close()
		test(t, lone, lone)
	})
	t.Run("remote", func(t *testing.T) { test(t, newNode(t), newNode(t)) })
}

func TestANodeOfAnOldReleaseIsNamedOnlyIfItHasTheSecret(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	old, err := rpc.NewOfVersion5(listener, secret)
	require.NoError(t, err)
	defer old.Close()
	_, err = echo.Call(t.Context(), newNode(t), old.Addr(), &parcel{})
	require.ErrorIs(t, err, rpc.ErrUnreachable)
	require.ErrorIs(t, err, rpc.ErrOldProgram)
	_, err = echo.Call(t.Context(), listen(t, "127.0.0.1:0", strings.ToUpper(secret)), old.Addr(), &parcel{})
	require.ErrorContains(t, err, "another cluster secret")
	require.NotErrorIs(t, err, rpc.ErrOldProgram)
}

func TestAttachmentsArriveWhole(t *testing.T) {
	bothWays(t, func(t *testing.T, caller, server *rpc.Network) {
		serveEcho(server)
		big := bytes.Repeat([]byte("0123456789a"), 2<<20) // more than a window
		for _, sent := range []*parcel{{}, {Label: "not text: \xff", Items: []item{{[]byte{1}}, {}, {big}, {big[3:16_390]}}}} {
			got, err := echo.Call(t.Context(), caller, server.Addr(), sent)
			require.NoError(t, err)
			require.True(t, assert.ObjectsAreEqual(sent, got))
		}
	})
}

func TestErrorsKeepTheirSentinelAndText(t *testing.T) {
	bothWays(t, func(t *testing.T, caller, server *rpc.Network) {
		_, err := echo.Call(t.Context(), caller, server.Addr(), &parcel{})
		require.ErrorIs(t, err, rpc.ErrUnreachable, "nobody serves it yet")

		for _, sent := range []error{fmt.Errorf("line\nnaïve 100%%: %w", errExample), errors.New("an example"), errors.Join(rpc.ErrUnreachable, errExample)} {
			echo.Handle(server, func(context.Context, *parcel) (*parcel, error) { return nil, sent })
			_, err = echo.Call(t.Context(), caller, server.Addr(), &parcel{})
			require.EqualError(t, err, sent.Error())
			require.Equal(t, errors.Is(sent, errExample), errors.Is(err, errExample))
		}
	})
}

func TestStreamDeliversEverythingBeforeItsEnd(t *testing.T) {
	bothWays(t, func(t *testing.T, caller, server *rpc.Network) {
		const count = 500
		for returned, seen := range map[error]error{nil: io.EOF, errExample: errExample} {
			numbers.Handle(server, func(_ context.Context, pipe *rpc.Pipe[int, int]) error {
				for range count {
					n, err := pipe.Recv()
					if err != nil {
						return err
					}
					if err := pipe.Send(n); err != nil {
						return err
					}
				}
				return returned
			})
			pipe, err := numbers.Open(t.Context(), caller, server.Addr())
			require.NoError(t, err)
			go func() {
				for i := range count {
					assert.NoError(t, pipe.Send(&i))
				}
			}()
			for i := range count {
				n, err := pipe.Recv()
				require.NoError(t, err)
				require.Equal(t, i, *n)
			}
			_, err = pipe.Recv()
			require.ErrorIs(t, err, seen)
		}
	})
}

func TestHandlerThatFailsWithEOFIsNoCleanEnd(t *testing.T) {
	bothWays(t, func(t *testing.T, caller, server *rpc.Network) {
		numbers.Handle(server, func(context.Context, *rpc.Pipe[int, int]) error { return fmt.Errorf("short file: %w", io.EOF) })
		pipe, err := numbers.Open(t.Context(), caller, server.Addr())
		require.NoError(t, err)
		_, err = pipe.Recv()
		require.ErrorContains(t, err, "short file")
		require.NotErrorIs(t, err, io.EOF)
	})
}

func TestCancellingEndsBothSidesOfAStream(t *testing.T) {
	bothWays(t, func(t *testing.T, caller, server *rpc.Network) {
		ctx, cancel := context.WithCancel(t.Context())
		ended := make(chan error, 1)
		numbers.Handle(server, func(_ context.Context, pipe *rpc.Pipe[int, int]) error {
			cancel()
			_, err := pipe.Recv()
			ended <- err
			return err
		})
		pipe, err := numbers.Open(ctx, caller, server.Addr())
		require.NoError(t, err)
		_, err = pipe.Recv()
		require.ErrorIs(t, err, rpc.ErrUnreachable)
		require.ErrorIs(t, <-ended, rpc.ErrUnreachable)
	})
}

func TestStreamThatIsNotReadHoldsUpOnlyItself(t *testing.T) {
	caller, server := newNode(t), serveEcho(newNode(t))
	flood := rpc.Stream[parcel, int]{Name: "test.Flood", Lane: echo.Lane}
	flood.Handle(server, func(ctx context.Context, _ *rpc.Pipe[int, parcel]) error {
		<-ctx.Done()
		return nil
	})
	pipe, err := flood.Open(t.Context(), caller, server.Addr())
	require.NoError(t, err)
	sent := make(chan struct{}, 100)
	go func() {
		megabyte := &parcel{Items: []item{{make([]byte, 1<<20)}}}
		for range cap(sent) {
			if pipe.Send(megabyte) == nil {
				sent <- struct{}{}
			}
		}
	}()
	require.Eventually(t, func() bool { return len(sent) >= 16 }, 30*time.Second, time.Millisecond)
	require.Never(t, func() bool { return len(sent) > 20 }, 200*time.Millisecond, 10*time.Millisecond)
	_, err = echo.Call(t.Context(), caller, server.Addr(), &parcel{})
	require.NoError(t, err)
}

func TestCallsResumeAfterARestart(t *testing.T) {
	caller, server := newNode(t), serveEcho(newNode(t))
	call := func() error {
		_, err := echo.Call(t.Context(), caller, server.Addr(), &parcel{})
		return err
	}
	require.NoError(t, call())
	server.Close()
	require.ErrorIs(t, call(), rpc.ErrUnreachable)
	serveEcho(listen(t, server.Addr(), secret))
	require.Eventually(t, func() bool { return call() == nil }, 30*time.Second, 10*time.Millisecond)
	caller.Close()
	require.ErrorIs(t, call(), rpc.ErrUnreachable)
}

func TestNodeWithAnotherSecretIsRefused(t *testing.T) {
	server := serveEcho(newNode(t))
	_, err := echo.Call(t.Context(), listen(t, "127.0.0.1:0", strings.ToUpper(secret)), server.Addr(), &parcel{})
	require.ErrorIs(t, err, rpc.ErrUnreachable)
	require.ErrorContains(t, err, "another cluster secret")

	_, err = echo.Call(t.Context(), rpc.NewLone(), server.Addr(), &parcel{})
	require.ErrorContains(t, err, "no open cluster port")
	_, err = rpc.New(nil, "", "short")
	require.ErrorContains(t, err, "at least 16 characters")
}

func TestCloseDoesNotWaitForAHandshake(t *testing.T) {
	for name, begin := range map[string]func(net.Conn) error{
		"before TLS": func(net.Conn) error { return nil },
		"after TLS": func(conn net.Conn) error {
			config, err := rpc.TLSConfig(secret)
			require.NoError(t, err)
			config.NextProtos = []string{mux.Protocol}
			return tls.Client(conn, config).HandshakeContext(t.Context())
		},
	} {
		t.Run(name, func(t *testing.T) {
			server := serveEcho(newNode(t))
			silent, err := net.Dial("tcp", server.Addr())
			require.NoError(t, err)
			defer silent.Close()
			require.NoError(t, begin(silent))
			// Connections are accepted in order, so the silent one has been by now.
			_, err = echo.Call(t.Context(), newNode(t), server.Addr(), &parcel{})
			require.NoError(t, err)

			closed := make(chan struct{})
			go func() { server.Close(); close(closed) }()
			select {
			case <-closed:
			case <-time.After(rpc.HandshakeTimeout / 2):
				t.Fatal("Close waits for the silent peer")
			}
		})
	}
}
