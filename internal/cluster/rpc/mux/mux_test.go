package mux

import (
	"bytes"
	"context"
	"io"
	"math/rand/v2"
	"net"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

const patience = 3 * time.Second

// pipeEnd is a socket whose kernel takes nothing at once.
type pipeEnd struct {
	net.Conn
	held bytes.Buffer
}

func (p *pipeEnd) Write(b []byte) (int, error) { return p.held.Write(b) }
func (p *pipeEnd) Hold()                       {}
func (p *pipeEnd) TrySend() bool               { return false }

func (p *pipeEnd) Send() error {
	_, err := p.held.WriteTo(p.Conn)
	return err
}

type noMeter struct{}

func (m noMeter) Tally(string, Tag) Tally { return m }
func (noMeter) Late(int)                  {}
func (noMeter) Ended()                    {}
func (noMeter) Received(int)              {}
func (noMeter) Sent(int)                  {}

// dial returns a connection and the other end of its pipe, which nobody reads if serve is nil.
func dial(t *testing.T, serve func(*Call)) (*Conn, net.Conn) {
	near, far := net.Pipe()
	c := New(&pipeEnd{Conn: near}, patience, noMeter{}, nil)
	if t.Cleanup(c.Close); serve != nil {
		t.Cleanup(New(&pipeEnd{Conn: far}, patience, noMeter{}, serve).Close)
	}
	return c, far
}

func echo(call *Call) {
	defer call.End("")
	for {
		if message, err := call.Receive(); err != nil || call.Send([][]byte{message}) != nil {
			return
		}
	}
}

func newCall(ctx context.Context, t *testing.T, c *Conn) *Call {
	call, err := c.NewCall(ctx, "name", 0)
	require.NoError(t, err)
	return call
}

func TestCallsThatAreCutShortSpoilNoOthers(t *testing.T) {
	c, _ := dial(t, echo)
	data := make([]byte, 1<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data)
	var callers sync.WaitGroup
	for seed := range uint64(8) {
		callers.Go(func() {
			random := rand.New(rand.NewPCG(seed, 0))
			for range 40 {
				ctx, cancel := context.WithTimeout(t.Context(), []time.Duration{200 * time.Microsecond, time.Hour}[random.IntN(2)])
				call := newCall(ctx, t, c)
				for range 3 {
					sent := data[random.IntN(1000):][:random.IntN(1<<random.IntN(20))]
					cut := random.IntN(len(sent) + 1)
					_ = call.Send([][]byte{sent[:cut], sent[cut:]}) // Receive tells
					if got, err := call.Receive(); err == nil {
						assert.True(t, bytes.Equal(sent, got))
					} else {
						deadline, _ := ctx.Deadline()
						assert.Less(t, time.Until(deadline), time.Second, err)
					}
				}
				call.End("")
				cancel()
			}
		})
	}
	callers.Wait()
	require.NoError(t, c.Context().Err())
}

func TestAStreamGoesOnPastItsWindow(t *testing.T) {
	c, _ := dial(t, echo)
	call, message := newCall(t.Context(), t, c), make([]byte, window/5)
	for range 12 {
		require.NoError(t, call.Send([][]byte{message}))
		_, err := call.Receive()
		require.NoError(t, err)
	}
}

func TestAPeerThatReadsNothingHoldsNoCallerAndIsDropped(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, _ := dial(t, nil)
		began, patient := time.Now(), newCall(t.Context(), t, c)
		require.NoError(t, patient.Send(nil))
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		require.ErrorIs(t, newCall(ctx, t, c).Send(nil), context.DeadlineExceeded)
		require.Equal(t, time.Second, time.Since(began))
		_, err := patient.Receive()
		require.ErrorIs(t, err, errSilent)
		require.Equal(t, pingAfter+patience, time.Since(began))
	})
}

func TestOnlyAConnectionWithNoCallsIsClosedAsIdle(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, _ := dial(t, echo)
		call := newCall(t.Context(), t, c)
		require.NoError(t, call.Begin())
		time.Sleep(5 * idleAfter)
		require.NoError(t, c.Context().Err())
		call.End("")
		time.Sleep(2 * idleAfter)
		_, err := c.NewCall(t.Context(), "name", 0)
		require.ErrorIs(t, err, ErrClosed)
	})
}

func TestACutConnectionIsNoCleanEnd(t *testing.T) {
	c, far := dial(t, nil)
	call := newCall(t.Context(), t, c)
	require.NoError(t, far.Close())
	_, err := call.Receive()
	require.ErrorIs(t, err, io.ErrUnexpectedEOF)
}

func FuzzFrames(f *testing.F) {
	var seed []byte
	for _, h := range []header{{kindOpen, 1, 9, 4}, {kindMessage, 1, 6, 4}, {kindMore, 1, 6, 2}, {kindRead, 1, 7, 0}, {kindPing, 0, 0, 0}, {kindLast, 1, 1, 1}, {kindEnd, 1, 0, 3}} {
		seed = append(h.appendTo(seed), make([]byte, h.length)...)
	}
	f.Add(seed)
	f.Fuzz(func(t *testing.T, frames []byte) {
		synctest.Test(t, func(*testing.T) { // which fails if a goroutine is left
			near, far := net.Pipe()
			New(&pipeEnd{Conn: far}, patience, noMeter{}, echo)
			_, _ = near.Write(frames)
			near.Close()
		})
	})
}
