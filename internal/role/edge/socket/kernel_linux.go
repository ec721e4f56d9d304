package socket

import (
	"time"

	"golang.org/x/sys/unix"
)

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
	}
}
