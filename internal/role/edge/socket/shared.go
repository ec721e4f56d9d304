package socket

import (
	"net"
	"os"

	"golang.org/x/sys/unix"
)

// RoundBytes is the most that is worth offering to many sockets at once.
const RoundBytes = directBytes

// Below these, making the pages costs more than it saves.
const minSharers, minSharedBytes = 8, 32 << 10

// Shared is bytes that the kernel sends by reference, where a write would
// allocate, clear and fill pages for each socket. It only saves time: nil is
// valid, and stands for plain writes.
type Shared struct {
	file *os.File
	size int
}

// Share copies buffers for a number of sockets, if that pays and can be done.
func Share(buffers [][]byte, sockets int) *Shared {
	size := length(buffers)
	if sockets < minSharers || size < minSharedBytes {
		return nil
	}
	file, err := memoryFile()
	if err != nil {
		return nil
	}
	if n, _ := unix.Writev(int(file.Fd()), buffers); n != size {
		file.Close()
		return nil
	}
	return &Shared{file, size}
}

// Close may come at any time: sockets keep the pages that they have yet to send.
func (p *Shared) Close() {
	if p != nil {
		p.file.Close()
	}
}

// OfferShared is Offer for a direct socket, and buffers with which the pages end.
func (s *Socket) OfferShared(pages *Shared, buffers [][]byte) (int, error) {
	size := length(buffers)
	if pages == nil || size == 0 {
		return s.Offer(buffers)
	}
	if s.closing {
		return 0, net.ErrClosed
	}
	offset := int64(pages.size - size)
	return s.try(func(fd int) (int, error) { return unix.Sendfile(fd, int(pages.file.Fd()), &offset, size) })
}

func length(buffers [][]byte) (n int) {
	for _, buffer := range buffers {
		n += len(buffer)
	}
	return n
}
