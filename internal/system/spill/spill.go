// Package spill keeps an output that nobody reads from holding up those who write to it.
package spill

import (
	"io"
	"slices"
	"sync"
	"time"
)

const (
	mostBytes = 1 << 20
	// patience lets a line be out before its writer goes on, and perhaps crashes, unless the output is slow.
	patience      = 10 * time.Millisecond
	flushPatience = time.Second
)

// Writer queues each write as a line, and drops those that find the queue full. It is safe for concurrent use.
type Writer struct {
	Out io.Writer
	// Dropped is given their number once Out has taken the others. It may write.
	Dropped func(lines int)

	mu             sync.Mutex
	lines          [][]byte
	bytes, dropped int
	drained        chan struct{} // nil while nothing is on its way
}

// Write never fails.
func (w *Writer) Write(line []byte) (int, error) {
	await(w.put(line), patience)
	return len(line), nil
}

// put returns nil unless the line is the first in the queue.
func (w *Writer) put(line []byte) (drained <-chan struct{}) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.bytes >= mostBytes {
		w.dropped++
		return nil
	}
	w.lines, w.bytes = append(w.lines, slices.Clone(line)), w.bytes+len(line)
	if w.drained != nil {
		return nil
	}
	w.drained = make(chan struct{})
	go w.drain()
	return w.drained
}

func (w *Writer) drain() {
	for lines, dropped := w.take(); len(lines) > 0; lines, dropped = w.take() {
		for _, line := range lines {
			_, _ = w.Out.Write(line) // there is nowhere to report it
		}
		if dropped > 0 {
			w.Dropped(dropped)
		}
	}
}

func (w *Writer) take() (lines [][]byte, dropped int) {
	w.mu.Lock()
	defer w.mu.Unlock()
	lines, dropped = w.lines, w.dropped
	w.lines, w.bytes, w.dropped = nil, 0, 0
	if len(lines) == 0 {
		close(w.drained)
		w.drained = nil
	}
	return lines, dropped
}

// Flush gives the last lines a moment.
func (w *Writer) Flush() {
	w.mu.Lock()
	drained := w.drained
	w.mu.Unlock()
	await(drained, flushPatience)
}

func await(drained <-chan struct{}, most time.Duration) {
	if drained != nil {
		select {
		case <-drained:
		case <-time.After(most):
		}
	}
}
