package sealed

import (
	"bytes"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"slices"
	"sync"
	"syscall"
	"unsafe"
)

// Together is how many bytes go to the kernel, or come from it, in one call and with no allocation.
const Together = 128 << 10

const (
	headerSize, tagSize = 5, 16
	mostPlain           = 16 << 10
	mostSealed          = mostPlain + 256
	// The last byte inside a record tells its type.
	alert, applicationData = 21, 23
)

var errForged = errors.New("a TLS record is damaged, forged or out of turn")

// A connection has buffers only while they hold something, so that the few in use stay in the processor's cache.
var buffers = sync.Pool{New: func() any { return new(make([]byte, 0, Together+mostSealed)) }}

func release(buffer **[]byte) {
	**buffer = (**buffer)[:0]
	buffers.Put(*buffer)
	*buffer = nil
}

// Conn is one end of a connection. One goroutine may read while another writes and sends, and any may close it.
type Conn struct {
	socket    *net.TCPConn
	raw       syscall.RawConn
	sending   sending
	receiving receiving
}

// Close ends a Read or a Send. It sends no alert, which would wait behind a write that is stuck.
func (c *Conn) Close() error { return c.socket.Close() }

func bodySize(header []byte) int { return int(binary.BigEndian.Uint16(header[3:])) }

// transfer never waits, so the scheduler is not told. It would wake its monitor.
func transfer(call, fd uintptr, data []byte) (int, syscall.Errno) {
	for {
		n, _, errno := syscall.RawSyscall(call, fd, uintptr(unsafe.Pointer(&data[0])), uintptr(len(data)))
		if errno == 0 {
			return int(n), 0
		} else if errno != syscall.EINTR {
			return 0, errno
		}
	}
}

type sending struct {
	key    key
	buffer *[]byte // nil while there is nothing to send
	// The records before sealed are ready, and the kernel has those bytes before sent.
	sent, sealed int
}

// Write keeps its bytes for TrySend or Send, and so never waits or fails.
func (c *Conn) Write(p []byte) (int, error) {
	s := &c.sending
	if s.buffer == nil && len(p) > 0 {
		s.buffer = buffers.Get().(*[]byte)
	}
	for rest := p; len(rest) > 0; {
		if len(*s.buffer) == s.sealed {
			*s.buffer = append(*s.buffer, applicationData, 3, 3, 0, 0)
		}
		room := s.sealed + headerSize + mostPlain - len(*s.buffer)
		n := min(room, len(rest))
		if *s.buffer, rest = append(*s.buffer, rest[:n]...), rest[n:]; n == room {
			s.seal()
		}
	}
	return len(p), nil
}

// seal ends the open record, if there is one.
func (s *sending) seal() {
	if len(*s.buffer) == s.sealed {
		return
	}
	all := slices.Grow(append(*s.buffer, applicationData), tagSize)
	header, plain := all[s.sealed:][:headerSize], all[s.sealed+headerSize:]
	binary.BigEndian.PutUint16(header[3:], uint16(len(plain)+tagSize))
	s.key.Seal(plain[:0], s.key.nextNonce(), plain, header)
	*s.buffer, s.sealed = all[:len(all)+tagSize], len(all)+tagSize
}

// TrySend writes what the kernel takes at once, and reports whether that was all. If not, Send must follow.
func (c *Conn) TrySend() bool { return c.send(false) == nil && c.sending.buffer == nil }

// Send waits until the kernel has all that was written.
func (c *Conn) Send() error { return c.send(true) }

func (c *Conn) send(waits bool) error {
	s := &c.sending
	if s.buffer == nil {
		return nil
	}
	s.seal()
	var errno syscall.Errno
	err := c.raw.Write(func(fd uintptr) (done bool) {
		for errno = 0; errno == 0 && s.sent < s.sealed; {
			var n int
			n, errno = transfer(syscall.SYS_WRITE, fd, (*s.buffer)[s.sent:])
			s.sent += n
		}
		return errno != syscall.EAGAIN || !waits
	})
	if err != nil {
		return err
	} else if errno != 0 {
		return os.NewSyscallError("write", errno)
	}
	release(&s.buffer)
	s.sent, s.sealed = 0, 0
	return nil
}

type receiving struct {
	key    key
	buffer *[]byte // nil while both of these are empty
	// These lie in it: what has been opened and not read, and what has yet to be opened.
	plain, sealed []byte
}

// Read gives the bytes of one record at most. After an error, close the connection.
func (c *Conn) Read(p []byte) (int, error) {
	r := &c.receiving
	for len(r.plain) == 0 {
		header, body, err := c.nextRecord()
		if err != nil {
			return 0, err
		}
		if len(p) >= len(body)-tagSize { // which saves a copy
			if plain, err := r.open(p[:0], header, body); len(plain) > 0 || err != nil {
				return len(plain), err
			}
		} else if r.plain, err = r.open(body[:0], header, body); err != nil {
			return 0, err
		}
	}
	n := copy(p, r.plain)
	r.plain = r.plain[n:]
	return n, nil
}

func (r *receiving) open(into, header, body []byte) ([]byte, error) {
	plain, err := r.key.Open(into, r.key.nextNonce(), body, header)
	plain = bytes.TrimRight(plain, "\x00") // padding
	switch last := len(plain) - 1; {
	case err != nil || last < 0:
		return nil, errForged
	case plain[last] == applicationData:
		return plain[:last], nil
	case plain[last] == alert && last == 2:
		return nil, fmt.Errorf("remote error: %w", tls.AlertError(plain[1]))
	}
	return nil, errors.New("the peer has sent a TLS message after the handshake")
}

func (c *Conn) nextRecord() (header, body []byte, err error) {
	for r := &c.receiving; err == nil; err = c.fill() {
		if len(r.sealed) < headerSize {
			continue
		}
		size := bodySize(r.sealed)
		if size <= tagSize || size > mostSealed {
			return nil, nil, errForged
		}
		if end := headerSize + size; len(r.sealed) >= end {
			header, body, r.sealed = r.sealed[:headerSize], r.sealed[headerSize:end], r.sealed[end:]
			return header, body, nil
		}
	}
	return nil, nil, err
}

// fill waits for more bytes, and takes all that the buffer holds.
func (c *Conn) fill() error {
	r := &c.receiving
	var n int
	var errno syscall.Errno
	err := c.raw.Read(func(fd uintptr) (done bool) {
		if r.buffer == nil {
			r.buffer = buffers.Get().(*[]byte)
		}
		room := (*r.buffer)[:cap(*r.buffer)]
		kept := copy(room, r.sealed)
		n, errno = transfer(syscall.SYS_READ, fd, room[kept:])
		if r.sealed = room[:kept+n]; len(r.sealed) == 0 {
			release(&r.buffer)
			r.plain, r.sealed = nil, nil
		}
		return errno != syscall.EAGAIN
	})
	switch {
	case err != nil:
		return err
	case errno != 0:
		return os.NewSyscallError("read", errno)
	case n == 0:
		return io.EOF
	}
	return nil
}
