package kernel

import (
	"encoding/binary"
	"net/netip"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	firstPort   = 32768
	usualBuffer = 1 << 20
	// keepAlive is when a peer would probe a connection whose other end has lost its power.
	keepAlive = 15 * time.Second
)

var loopback = netip.AddrFrom4([4]byte{127, 0, 0, 1})

// socket is a listener, or one end of a connection. The kernel's lock guards it.
type socket struct {
	machine       *Machine
	file          *descriptor // nil until it is accepted
	local, remote netip.AddrPort
	backlog       []*socket

	peer                      *socket
	flight                    []packet // on its way to the peer
	inbox                     [][]byte
	unread                    int // by the peer
	sendBuffer, receiveBuffer int
	onReadable                func()

	connected, heardEnd, saidEnd, closed, abortive bool
	failure                                        syscall.Errno
}

func newSocket(m *Machine) *socket {
	return &socket{machine: m, sendBuffer: usualBuffer, receiveBuffer: usualBuffer}
}

func (s *socket) answer(c *call) (uintptr, syscall.Errno) {
	switch c.trap {
	case unix.SYS_READ:
		return s.read(unsafe.Slice((*byte)(c.pointer(1)), c.args[2]))
	case unix.SYS_WRITE, unix.SYS_WRITEV:
		return s.write(c)
	case unix.SYS_BIND:
		return 0, s.bind(c.socketAddress())
	case unix.SYS_LISTEN:
		s.listen()
	case unix.SYS_CONNECT:
		return 0, s.connect(c.socketAddress())
	case unix.SYS_ACCEPT4:
		if len(s.backlog) == 0 {
			return 0, unix.EAGAIN
		}
		accepted := s.backlog[0]
		s.backlog = s.backlog[1:]
		c.giveAddress(accepted.remote)
		return s.machine.k.open(s.file.process, accepted), 0
	case unix.SYS_GETSOCKNAME:
		c.giveAddress(s.local)
	case unix.SYS_GETPEERNAME:
		if !s.connected {
			return 0, unix.ENOTCONN
		}
		c.giveAddress(s.remote)
	case unix.SYS_SHUTDOWN:
		if c.args[1] != unix.SHUT_RD {
			s.sayEnd()
		}
	case unix.SYS_SETSOCKOPT:
		s.setOption(c)
	case unix.SYS_GETSOCKOPT:
		if c.args[1] == unix.SOL_SOCKET && c.args[2] == unix.SO_ERROR {
			*(*int32)(c.pointer(3)) = int32(s.failure)
		}
	default:
		return 0, unix.EINVAL // which turns splice and sendfile into reads and writes
	}
	return 0, 0
}

func (s *socket) setOption(c *call) {
	switch [2]uintptr{c.args[1], c.args[2]} {
	case [2]uintptr{unix.SOL_SOCKET, unix.SO_RCVBUF}:
		s.receiveBuffer = int(*(*int32)(c.pointer(3)))
	case [2]uintptr{unix.SOL_SOCKET, unix.SO_SNDBUF}, [2]uintptr{unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT}:
		s.sendBuffer = int(*(*int32)(c.pointer(3)))
	case [2]uintptr{unix.SOL_SOCKET, unix.SO_LINGER}:
		s.abortive = *(*unix.Linger)(c.pointer(3)) == unix.Linger{Onoff: 1}
	}
}

// socketAddress is not valid unless it is IPv4's.
func (c *call) socketAddress() netip.AddrPort {
	raw := *(*[8]byte)(c.pointer(1))
	if binary.NativeEndian.Uint16(raw[:]) != unix.AF_INET {
		return netip.AddrPort{}
	}
	return netip.AddrPortFrom(netip.AddrFrom4([4]byte(raw[4:])), binary.BigEndian.Uint16(raw[2:]))
}

func (c *call) giveAddress(address netip.AddrPort) {
	raw := unix.RawSockaddrInet4{Family: unix.AF_INET, Port: address.Port()>>8 | address.Port()<<8}
	if address.IsValid() {
		raw.Addr = address.Addr().As4()
	}
	*(*unix.RawSockaddrInet4)(c.pointer(1)) = raw
}

// spareAddress goes round, since nothing is found by the address of a caller.
func (k *Kernel) spareAddress(addr netip.Addr) netip.AddrPort {
	for k.lastPort = max(k.lastPort+1, firstPort); k.owners[k.lastPort] != nil; {
		k.lastPort = max(k.lastPort+1, firstPort)
	}
	return netip.AddrPortFrom(addr, k.lastPort)
}

func (k *Kernel) listenerAt(address netip.AddrPort) *socket {
	if listener := k.listeners[address]; listener != nil {
		return listener
	}
	return k.listeners[netip.AddrPortFrom(netip.IPv4Unspecified(), address.Port())]
}

func (s *socket) bind(address netip.AddrPort) syscall.Errno {
	switch k := s.machine.k; {
	case !address.Addr().IsLoopback() && !address.Addr().IsUnspecified():
		return unix.EADDRNOTAVAIL
	case address.Port() == 0:
		s.local = k.spareAddress(address.Addr())
	case k.listenerAt(address) != nil:
		return unix.EADDRINUSE
	default:
		s.local = address
	}
	return 0
}

// listen makes each server of the test a machine of its own, so that the links to it can fail.
func (s *socket) listen() {
	k := s.machine.k
	if s.file.process.first {
		s.machine = k.NewMachine(s.local.String())
	}
	k.listeners[s.local], k.owners[s.local.Port()] = s, s.machine
}

func (s *socket) connect(address netip.AddrPort) syscall.Errno {
	k := s.machine.k
	switch {
	case address.IsValid() && !address.Addr().IsLoopback():
		return unix.ENETUNREACH
	case !address.IsValid(), k.owners[address.Port()] == nil:
		return unix.ECONNREFUSED
	case !s.local.IsValid():
		s.local = k.spareAddress(loopback)
	}
	s.remote, s.peer = address, newSocket(k.owners[address.Port()])
	s.peer.local, s.peer.remote, s.peer.peer = s.remote, s.local, s
	s.send(packet{kind: opening})
	return unix.EINPROGRESS
}

func (s *socket) read(buffer []byte) (uintptr, syscall.Errno) {
	n := 0
	for len(s.inbox) > 0 && n < len(buffer) {
		taken := copy(buffer[n:], s.inbox[0])
		if n, s.inbox[0] = n+taken, s.inbox[0][taken:]; len(s.inbox[0]) == 0 {
			s.inbox[0], s.inbox = nil, s.inbox[1:]
		}
	}
	switch {
	case n > 0:
		if s.peer.unread -= n; s.peer.file != nil {
			signal(s.peer.file.write.wake)
		}
	case s.heardEnd:
	case s.failure != 0:
		return 0, s.failure
	default:
		return 0, unix.EAGAIN
	}
	return uintptr(n), 0
}

func (s *socket) write(c *call) (uintptr, syscall.Errno) {
	if s.failure != 0 || s.saidEnd || !s.connected {
		return 0, unix.EPIPE
	}
	room := s.sendBuffer + s.peer.receiveBuffer - s.unread
	if room <= 0 {
		return 0, unix.EAGAIN
	}
	data := c.written(room)
	if s.unread += len(data); len(data) > 0 {
		s.send(packet{data: data})
	}
	return uintptr(len(data)), 0
}

func (s *socket) sayEnd() {
	if !s.saidEnd {
		s.saidEnd = true
		s.send(packet{kind: ending})
	}
}

func (s *socket) close() {
	k := s.machine.k
	s.closed, s.onReadable = true, nil
	switch {
	case k.listeners[s.local] == s:
		delete(k.listeners, s.local)
		for _, waiting := range s.backlog {
			waiting.abortive = true
			waiting.close()
		}
	case s.peer == nil:
	case s.machine.off:
		s.flight = nil
		k.at(time.Now().Add(keepAlive), func() { s.send(packet{kind: reset}) })
	case s.abortive || len(s.inbox) > 0:
		s.send(packet{kind: reset})
	default:
		s.sayEnd()
	}
	s.inbox = nil
}

func (s *socket) receive(p packet) {
	switch {
	case p.kind == reset && s.connected:
		s.failure = unix.ECONNRESET
		s.dropUnsent()
	case p.kind == reset:
		s.failure = unix.ECONNREFUSED
	case p.kind == ending:
		s.heardEnd = true
	case s.closed:
		s.send(packet{kind: reset})
	case p.kind == opening:
		s.reachListener()
	case p.kind == opened:
		s.connected = true
	default:
		s.inbox = append(s.inbox, p.data)
	}
	if s.file != nil && p.kind != bytesOnly {
		signal(s.file.write.wake)
	}
	s.wake()
}

// dropUnsent leaves in the inbox only what fits the buffer at this end. The rest would still have been at the other.
func (s *socket) dropUnsent() {
	room := s.receiveBuffer
	for i, data := range s.inbox {
		if len(data) > room {
			s.inbox, s.heardEnd = append(s.inbox[:i], data[:room]), false
			return
		}
		room -= len(data)
	}
}

func (s *socket) reachListener() {
	listener := s.machine.k.listenerAt(s.local)
	if listener == nil {
		s.closed = true
		s.send(packet{kind: reset})
		return
	}
	s.machine, s.connected, listener.backlog = listener.machine, true, append(listener.backlog, s)
	s.send(packet{kind: opened})
	listener.wake()
}

func (s *socket) wake() {
	if s.file != nil {
		signal(s.file.read.wake)
	}
	if notify := s.onReadable; notify != nil {
		s.onReadable = nil
		notify()
	}
}
