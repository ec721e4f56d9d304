package socket

import (
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// Bottleneck is what has kept the kernel from sending faster.
type Bottleneck uint8

const (
	// None means that it has lacked things to send, or does not tell.
	None Bottleneck = iota
	// Network means that bytes are waiting, though both buffers have room.
	Network
	// SendBuffer is this machine's, which must hold a round trip's worth of bytes.
	SendBuffer
	// ReceiveBuffer is the peer's, where its window is open but all of it is in flight.
	ReceiveBuffer
	// Reader means that the peer leaves its buffer full.
	Reader
)

const (
	// meterPeriod is the least time that a verdict covers, after the first.
	meterPeriod = 2 * time.Second
	// A window of openWindow, which takes farAway to come round, is no sign of a full buffer.
	openWindow = 64 << 10
	farAway    = 5 * time.Millisecond
)

// usage is the kernel's account of a connection.
type usage struct {
	busy, sendLimited, windowLimited time.Duration // ever
	roundTrip, shortestTrip          time.Duration
	window, unsent                   int
	retries                          int // in a row, with no answer
	silence                          time.Duration
}

// meter remembers the usage at the start of the last two periods.
type meter struct {
	mu            sync.Mutex
	before, after usage
	turned        time.Time
}

// Bottleneck judges the time since an earlier call, or else the whole connection. It needs no lock.
func (s *Socket) Bottleneck(now time.Time) Bottleneck {
	var present usage
	if s.kernel.Control(func(fd uintptr) { present = usageOf(fd) }) != nil {
		return None
	}
	m := &s.meter
	m.mu.Lock()
	defer m.mu.Unlock()
	if now.Sub(m.turned) >= meterPeriod {
		m.before, m.after, m.turned = m.after, present, now
	}
	return judge(m.before, present)
}

// Unanswered reports that the peer's machine has lately acknowledged nothing, though it was asked again. It needs no lock.
func (s *Socket) Unanswered() (unanswered bool) {
	const retries, silence = 2, 3 * time.Second
	_ = s.kernel.Control(func(fd uintptr) { // fails only once closed
		present := usageOf(fd)
		unanswered = present.retries >= retries && present.silence >= silence
	})
	return unanswered
}

func judge(from, to usage) Bottleneck {
	busy, send, window := to.busy-from.busy, to.sendLimited-from.sendLimited, to.windowLimited-from.windowLimited
	switch {
	case 4*max(send, window) <= busy && to.unsent > 0 && to.roundTrip >= farAway:
		return Network
	case 4*max(send, window) <= busy:
		return None
	case send > window:
		return SendBuffer
	case to.window >= openWindow && to.roundTrip >= farAway:
		return ReceiveBuffer
	}
	return Reader
}

// usageOf is zero for a socket that is not TCP.
func usageOf(fd uintptr) usage {
	info, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO)
	if err != nil {
		return usage{}
	}
	const micros = time.Microsecond
	return usage{
		busy: time.Duration(info.Busy_time) * micros, sendLimited: time.Duration(info.Sndbuf_limited) * micros,
		windowLimited: time.Duration(info.Rwnd_limited) * micros, roundTrip: time.Duration(info.Rtt) * micros,
		shortestTrip: time.Duration(info.Min_rtt) * micros, window: int(info.Snd_wnd), unsent: int(info.Notsent_bytes),
		retries: int(max(info.Retransmits, info.Probes)), silence: time.Duration(info.Last_ack_recv) * time.Millisecond,
	}
}
