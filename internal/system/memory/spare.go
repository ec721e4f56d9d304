package memory

import (
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// spareFor spans the pause between two uses on a busy node.
const spareFor = 15 * time.Second

// Spare keeps one reservation from a use to the next. On a virtual machine a fresh page costs several times
// what filling it does. All its uses must ask for the same size. The zero value is ready, and safe for concurrent use.
type Spare struct {
	mu   sync.Mutex
	idle []byte
	end  *time.Timer
}

// Take is Reserve, but the memory may hold anything. Leave must follow.
func (s *Spare) Take(size int) ([]byte, error) {
	if idle := s.takeIdle(); idle != nil {
		return idle, nil
	}
	reserved, err := Reserve(size)
	if err == nil {
		_ = unix.Madvise(reserved, unix.MADV_HUGEPAGE) // only a hint
	}
	return reserved, err
}

func (s *Spare) takeIdle() (idle []byte) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if idle, s.idle = s.idle, nil; idle != nil {
		s.end.Stop()
	}
	return idle
}

// Leave gives back what Take returned. Nothing may refer to it afterwards.
func (s *Spare) Leave(reserved []byte) {
	s.mu.Lock()
	kept := s.idle == nil
	if kept {
		s.idle, s.end = reserved, time.AfterFunc(spareFor, s.Drop)
	}
	s.mu.Unlock()
	if !kept {
		_ = Release(reserved) // it fails only for memory that was not reserved
	}
}

// Drop releases what is kept.
func (s *Spare) Drop() {
	if idle := s.takeIdle(); idle != nil {
		_ = Release(idle) // it fails only for memory that was not reserved
	}
}
