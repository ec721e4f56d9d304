package kernel

import (
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	// firstFile lies above every real descriptor. No number is used twice.
	firstFile = 1 << 28
	// epollWait is amd64's. Other machines have only epoll_pwait.
	epollWait = 232
)

// What the runtime's poller returns.
const (
	pollReady = iota
	pollClosing
	pollTimeout
)

// descriptor is a socket or an epoll.
type descriptor struct {
	process     *Process
	read, write waiter
	closing     bool
	socket      *socket
	events      []unix.EpollEvent
	bell        *descriptor // an epoll that watches this one
}

type waiter struct {
	wake     chan struct{}
	deadline time.Time
}

func (k *Kernel) open(p *Process, s *socket) uintptr {
	d := &descriptor{process: p, socket: s, read: waiter{wake: make(chan struct{}, 1)}, write: waiter{wake: make(chan struct{}, 1)}}
	if s != nil {
		s.file = d
	}
	fd := firstFile + k.opened.Add(1)
	k.files[fd] = d
	return fd
}

func (k *Kernel) close(fd uintptr, d *descriptor) {
	delete(k.files, fd)
	if d.socket != nil && d.socket.file == d {
		d.socket.close()
	}
}

// Simulates is for the overlay. Only numbers that have been given out count, since a call's first argument may be a low address.
func (p *Process) Simulates(fd uintptr) bool {
	return firstFile < fd && fd <= firstFile+p.machine.k.opened.Load()
}

func (p *Process) answerForNetwork(c *call) (uintptr, syscall.Errno) {
	k := p.machine.k
	k.mu.Lock()
	defer k.mu.Unlock()
	switch d := k.files[c.args[0]]; {
	case c.trap == unix.SYS_SOCKET:
		if c.args[1]&^(unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC) != unix.SOCK_STREAM || c.args[2] == unix.IPPROTO_MPTCP {
			return 0, unix.EPROTONOSUPPORT
		}
		return k.open(p, newSocket(p.machine)), 0
	case c.trap == unix.SYS_EPOLL_CREATE1:
		return k.open(p, nil), 0
	case d == nil:
		return 0, unix.EBADF
	case c.trap == unix.SYS_CLOSE:
		k.close(c.args[0], d)
		return 0, 0
	case c.trap == unix.SYS_FCNTL && c.args[1] == unix.F_DUPFD_CLOEXEC && d.socket != nil: // the copy takes the socket over
		return k.open(p, d.socket), 0
	case c.trap == unix.SYS_FCNTL:
		return unix.O_RDWR | unix.O_NONBLOCK, 0
	case d.socket != nil:
		return d.socket.answer(c)
	case c.trap == unix.SYS_EPOLL_CTL:
		return 0, k.watch(d, k.files[c.args[2]], *(*unix.EpollEvent)(c.pointer(3)))
	case c.trap == unix.SYS_EPOLL_PWAIT, c.trap == epollWait:
		n := copy(unsafe.Slice((*unix.EpollEvent)(c.pointer(1)), c.args[2]), d.events)
		d.events = d.events[n:]
		return uintptr(n), 0
	}
	return 0, unix.EINVAL
}

// watch knows two uses of epoll: to hear, once, that a socket is readable, and to be woken by another epoll or not.
func (k *Kernel) watch(epoll, watched *descriptor, event unix.EpollEvent) syscall.Errno {
	if watched != nil && watched.socket == nil {
		if watched.bell = nil; event.Events != 0 {
			watched.bell = epoll
		}
		return 0
	}
	if watched == nil || event.Events&(unix.EPOLLONESHOT|unix.EPOLLOUT) != unix.EPOLLONESHOT {
		return unix.EINVAL
	}
	s := watched.socket
	s.onReadable = func() {
		epoll.events = append(epoll.events, event)
		if epoll.bell != nil {
			signal(epoll.bell.read.wake)
		}
	}
	if len(s.inbox) > 0 || s.heardEnd || s.failure != 0 {
		s.wake()
	}
	return 0
}

// waiting returns the state of one direction of a descriptor: 'r' or 'w'.
func (k *Kernel) waiting(fd uintptr, mode int) (w waiter, state int) {
	k.mu.Lock()
	defer k.mu.Unlock()
	d := k.files[fd]
	if d == nil || d.closing {
		return w, pollClosing
	}
	if w = d.read; mode == 'w' {
		w = d.write
	}
	if !w.deadline.IsZero() && !time.Now().Before(w.deadline) {
		return w, pollTimeout
	}
	return w, pollReady
}

// PollReset is for the overlay.
func (p *Process) PollReset(fd uintptr, mode int) int {
	_, state := p.machine.k.waiting(fd, mode)
	return state
}

// PollWait is for the overlay. It may return early, and the caller then tries its call again.
func (p *Process) PollWait(fd uintptr, mode int) int {
	w, state := p.machine.k.waiting(fd, mode)
	if state != pollReady {
		return state
	}
	var expired <-chan time.Time
	if !w.deadline.IsZero() {
		expired = time.After(time.Until(w.deadline))
	}
	select {
	case <-w.wake:
	case <-expired:
	}
	return p.PollReset(fd, mode)
}

// PollSetDeadline is for the overlay. The mode may be 'r'+'w'.
func (p *Process) PollSetDeadline(fd uintptr, after int64, mode int) {
	var deadline time.Time
	if after != 0 {
		deadline = time.Now().Add(time.Duration(after))
	}
	p.machine.k.change(fd, mode, func(_ *descriptor, w *waiter) { w.deadline = deadline })
}

// PollUnblock is for the overlay.
func (p *Process) PollUnblock(fd uintptr) {
	p.machine.k.change(fd, 'r'+'w', func(d *descriptor, _ *waiter) { d.closing = true })
}

func (k *Kernel) change(fd uintptr, mode int, edit func(*descriptor, *waiter)) {
	k.mu.Lock()
	defer k.mu.Unlock()
	d := k.files[fd]
	if d != nil && mode != 'w' {
		edit(d, &d.read)
		signal(d.read.wake)
	}
	if d != nil && mode != 'r' {
		edit(d, &d.write)
		signal(d.write.wake)
	}
}
