// Package spool keeps the most recent frames of all of a part's hosts: the newest in a ring in memory, older ones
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

// slot holds one segment after another. Copies in and out share its lock, since they never touch the same bytes.
type slot struct {
	sync.RWMutex
	segment int64
	bytes   []byte
}

// Spool is a bounded log of byte strings. It is safe for concurrent use. Lock order: the spool, then a slot.
type Spool struct {
	file      *os.File
	diskSlots int64
	memory    []slot
	// oldest is the number of the oldest segment that can be read.
	oldest  atomic.Int64
	stopped chan struct{}

	mu      sync.Mutex
	changed sync.Cond
	// The segments below saved have left memory. Appends go to segment newest, of which used bytes are taken.
	saved, newest int64
	used          int
	closed        bool
	err           error
}

// Open returns a spool that holds up to memory bytes in memory, and disk bytes more in dir.
func Open(dir string, memory, disk int64) (*Spool, error) {
	file, err := os.CreateTemp(dir, "driftsim-replay-*")
	if err != nil {
		return nil, fmt.Errorf("create the replay file: %w", err)
	}
	if err := os.Remove(file.Name()); err != nil {
		return nil, errors.Join(fmt.Errorf("unlink the replay file: %w", err), file.Close())
	}
	s := &Spool{file: file, diskSlots: disk / SegmentBytes, memory: make([]slot, max(4, memory/SegmentBytes)), stopped: make(chan struct{})}
	s.changed.L = &s.mu
	// One allocation, which the system backs only as it is written.
	ring := make([]byte, len(s.memory)*SegmentBytes)
	for i := range s.memory {
		s.memory[i].segment, s.memory[i].bytes = int64(i), ring[i*SegmentBytes:][:SegmentBytes]
	}
	go s.spill()
	return s, nil
}

func (s *Spool) slot(segment int64) *slot { return &s.memory[segment%int64(len(s.memory))] }

// Append stores a copy of b and returns its position. It waits while the disk is behind. After Close it stores nothing.
func (s *Spool) Append(b []byte) int64 {
	s.mu.Lock()
	for s.used+len(b) > SegmentBytes {
		switch {
		case s.closed:
			s.mu.Unlock()
			return -SegmentBytes
		case s.newest+1-s.saved == int64(len(s.memory)):
			s.changed.Wait()
		default:
			s.newest, s.used = s.newest+1, 0
			s.changed.Broadcast()
		}
	}
	segment, offset := s.newest, s.used
	s.used += len(b)
	slot := s.slot(segment)
	slot.RLock()
	s.mu.Unlock()
	copy(slot.bytes[offset:], b)
	slot.RUnlock()
	return segment*SegmentBytes + int64(offset)
}

// spill frees slots. It starts when three quarters are full, so that a slow write need not stop Append.
func (s *Spool) spill() {
	defer close(s.stopped)
	s.mu.Lock()
	defer s.mu.Unlock()
	for !s.closed {
		if s.newest-s.saved < int64(len(s.memory))*3/4 {
			s.changed.Wait()
			continue
		}
		segment := s.saved
		s.mu.Unlock()
		err := s.save(segment)
		s.mu.Lock()
		if err != nil {
			s.err = fmt.Errorf("write the replay file: %w", err)
		}
		s.saved++
		s.changed.Broadcast()
	}
}

// save moves a segment to disk, or drops it, and hands its slot on.
func (s *Spool) save(segment int64) (err error) {
	slot := s.slot(segment)
	slot.Lock()
	defer slot.Unlock()
	// The last tenant of its place on disk expires before it is overwritten.
	s.oldest.Store(max(s.oldest.Load(), segment+1-s.diskSlots))
	if s.diskSlots > 0 {
		if _, err = s.file.WriteAt(slot.bytes, segment%s.diskSlots*SegmentBytes); err != nil {
			s.oldest.Store(segment + 1)
		}
	}
	slot.segment += int64(len(s.memory))
	return err
}

// Holds reports whether the frame at position can still be read.
func (s *Spool) Holds(position int64) bool { return position/SegmentBytes >= s.oldest.Load() }

// Read returns the length bytes at position, in buffer if they fit, or ErrExpired.
func (s *Spool) Read(buffer []byte, position int64, length int) ([]byte, error) {
	if !s.Holds(position) {
		return nil, ErrExpired
	}
	buffer = slices.Grow(buffer[:0], length)[:length]
	segment, offset := position/SegmentBytes, position%SegmentBytes
	slot := s.slot(segment)
	slot.RLock()
	inMemory := slot.segment == segment
	if inMemory {
		copy(buffer, slot.bytes[offset:])
	}
	slot.RUnlock()
	if inMemory {
		return buffer, nil
	}
	if s.Holds(position) {
		if _, err := s.file.ReadAt(buffer, segment%s.diskSlots*SegmentBytes+offset); err != nil {
			return nil, fmt.Errorf("read the replay file: %w", err)
		}
	}
	if !s.Holds(position) {
		return nil, ErrExpired
	}
	return buffer, nil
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
