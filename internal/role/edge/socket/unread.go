package socket

import (
	"context"
	"errors"
	"os"
	"time"

	"golang.org/x/sys/unix"

	"driftwood.example/driftwood/internal/system/wait"
)

// refillTime lets a peer that had to wait send what it has queued meanwhile.
const refillTime = 500 * time.Millisecond

func (l *listener) setBehind(behind bool) {
	if l.Behind != nil && behind != l.behind {
		l.behind = behind
		l.Behind(behind)
	}
}

// spend keeps the peer to its rate.
func (l *listener) spend(ctx context.Context, bytes int) error {
	if delay := l.limiter.ReserveN(time.Now(), bytes).Delay(); delay > 0 {
		l.delayed = true
		l.setBehind(true)
		wait.Sleep(ctx, delay)
	}
	return ctx.Err()
}

// catchUp comes between two frames, and reports once the peer has nothing more on its way.
func (l *listener) catchUp() {
	if !l.behind || l.fragmented {
		return
	}
	if now := time.Now(); l.delayed {
		l.delayed, l.refilled = false, now.Add(refillTime)
	} else if l.refilled.Before(now) {
		l.refilled = now
	}
	// Setting a deadline fails only once closed, and then so does the read.
	_ = l.conn.SetReadDeadline(l.refilled)
	_, err := l.input.Peek(1)
	_ = l.conn.SetReadDeadline(time.Time{})
	if errors.Is(err, os.ErrDeadlineExceeded) && l.inKernel() == 0 {
		l.setBehind(false)
	}
}

// inKernel counts the bytes that have arrived, and that no read has taken.
func (s *Socket) inKernel() (bytes int) {
	_ = s.kernel.Control(func(fd uintptr) { bytes, _ = unix.IoctlGetInt(int(fd), unix.SIOCINQ) }) // both fail only once closed
	return bytes
}
