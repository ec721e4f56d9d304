// Package spool keeps the most recent frames of all of a part's hosts: the newest in memory, older ones
// in a ring on disk. Nothing in it is durable, and its file has no name, so a crash leaves nothing behind.
package spool

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"sync"
	"sync/atomic"
)

// SegmentBytes is the unit in which frames move to disk and expire. No frame may be larger.
const SegmentBytes = 4 << 20

// ErrExpired says that a frame has been dropped to make room.
var ErrExpired = errors.New("the frame has left the replay window")

// Spool is a bounded log of byte strings. It is safe for concurrent use.
type Spool struct {
	file                 *os.File
	maxMemory, diskSlots int64
	// oldest is the number of the oldest segment that can be read.
	oldest  atomic.Int64
	stopped chan struct{}

	mu      sync.Mutex
	changed sync.Cond
	// memory holds the segments from number firstInMemory on. Written bytes never change, so readers need no lock.
	memory        [][]byte
	firstInMemory int64
	used          int
	closed        bool
	err           error
}

// Open returns a spool that holds up to about memory bytes in memory, and disk bytes more in dir.
func Open(dir string, memory, disk int64) (*Spool, error) {
	file, err := os.CreateTemp(dir, "driftsim-replay-*")
	if err != nil {
		return nil, fmt.Errorf("create the replay file: %w", err)
	}
	if err := os.Remove(file.Name()); err != nil {
		return nil, errors.Join(fmt.Errorf("unlink the replay file: %w", err), file.Close())
	}
	s := &Spool{file: file, maxMemory: max(4, memory/SegmentBytes), diskSlots: disk / SegmentBytes, stopped: make(chan struct{})}
	s.changed.L = &s.mu
	s.memory = [][]byte{make([]byte, SegmentBytes)}
	go s.spill()
	return s, nil
}

// Append stores a copy of b and returns its position. It waits while the disk is behind.
func (s *Spool) Append(b []byte) int64 {
	s.mu.Lock()
	for s.used+len(b) > SegmentBytes {
		if int64(len(s.memory)) >= s.maxMemory && !s.closed {
			s.changed.Wait()
			continue
		}
		s.memory, s.used = append(s.memory, make([]byte, SegmentBytes)), 0
		s.changed.Broadcast()
	}
	last := len(s.memory) - 1
	position := (s.firstInMemory+int64(last))*SegmentBytes + int64(s.used)
	copy(s.memory[last][s.used:], b)
	s.used += len(b)
	s.mu.Unlock()
	return position
}

// spill moves old segments out of memory. It starts at three quarters of the limit, so that a slow write need not stop Append.
func (s *Spool) spill() {
	defer close(s.stopped)
	s.mu.Lock()
	defer s.mu.Unlock()
	for !s.closed {
		if int64(len(s.memory)) <= s.maxMemory*3/4 {
			s.changed.Wait()
			continue
		}
		number, segment := s.firstInMemory, s.memory[0]
		s.mu.Unlock()
		err := s.save(number, segment)
		s.mu.Lock()
		if err != nil {
			s.oldest.Store(number + 1)
			s.err = fmt.Errorf("write the replay file: %w", err)
		}
		s.memory, s.firstInMemory = slices.Delete(s.memory, 0, 1), number+1
		s.changed.Broadcast()
	}
}

func (s *Spool) save(number int64, segment []byte) error {
	// The slot's last tenant expires before it is overwritten.
	s.oldest.Store(max(s.oldest.Load(), number+1-s.diskSlots))
	if s.diskSlots == 0 {
		return nil
	}
	_, err := s.file.WriteAt(segment, number%s.diskSlots*SegmentBytes)
	return err
}

// Holds reports whether the frame at position can still be read.
func (s *Spool) Holds(position int64) bool { return position/SegmentBytes >= s.oldest.Load() }

// Read returns the length bytes at position, or ErrExpired. The result is read-only, and may lie in *scratch.
func (s *Spool) Read(position int64, length int, scratch *[]byte) ([]byte, error) {
	number, offset := position/SegmentBytes, position%SegmentBytes
	s.mu.Lock()
	if i := number - s.firstInMemory; i >= 0 {
		defer s.mu.Unlock()
		return s.memory[i][offset:][:length], nil
	}
	s.mu.Unlock()
	if !s.Holds(position) {
		return nil, ErrExpired
	}
	*scratch = slices.Grow((*scratch)[:0], length)[:length]
	if _, err := s.file.ReadAt(*scratch, number%s.diskSlots*SegmentBytes+offset); err != nil {
		return nil, fmt.Errorf("read the replay file: %w", err)
	}
	if !s.Holds(position) {
		return nil, ErrExpired
	}
	return *scratch, nil
}

// Err returns the last failure to write, after which the window is shorter than was asked for.
func (s *Spool) Err() error {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.err
}

// Close frees the file.
func (s *Spool) Close() error {
	s.mu.Lock()
	s.closed = true
	s.changed.Broadcast()
	s.mu.Unlock()
	<-s.stopped
	return s.file.Close()
}
