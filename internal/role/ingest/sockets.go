package ingest

import (
	"time"

	"driftwood.example/driftwood/internal/system/memory"
)

// readingTime is how long a beat waits for its hosts to be read one after another.
const readingTime = 4 * time.Millisecond

// readQuietHosts reads the frames that have gathered in sockets since the last beat. One goroutine reads
// them all, since a wake-up costs more than a frame. If it blocks, or there is much to read, each gets its own.
func (l *loop) readQuietHosts() {
	readable := l.config.Outbound.Quiet.Take()
	if len(readable) == 0 {
		return
	}
	readers, done := make(chan func(), len(readable)), make(chan struct{})
	for _, read := range readable {
		readers <- read
	}
	close(readers)
	go func() {
		defer close(done)
		memory.GrowStack()
		for read := range readers {
			read()
		}
	}()
	// With a backlog of checks the verifiers would run dry meanwhile.
	if l.groups < cap(l.checks)/groupsPerVerifier {
		select {
		case <-done:
		case <-l.queue.wake:
		case <-time.After(readingTime):
		}
	}
	for read := range readers {
		go read()
	}
}
