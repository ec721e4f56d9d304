package store

import (
	"context"
	"fmt"
	"time"

	"driftwood.example/driftwood/internal/cluster/extent"
	"driftwood.example/driftwood/internal/cluster/rpc"
	"driftwood.example/driftwood/internal/role/store/disk"
)

// maxUnsynced is how many records of a stream may wait for a sync.
const maxUnsynced = 4096

type appendPipe = rpc.Pipe[extent.Synced, extent.AppendRequest]

// mark tells a stream's syncing half what its writing half has done.
type mark struct {
	file *disk.Appender
	end  uint32 // the file was written up to here, or
	done bool   // it will be written no more, or
	err  error  // the stream is over
}

// serveAppends writes in one goroutine and syncs in another, so that all the
// records that arrive during one sync share the next.
func (s *Store) serveAppends(ctx context.Context, pipe *appendPipe) error {
	if err := s.greet(pipe); err != nil {
		return err
	}
	marks := make(chan mark, maxUnsynced)
	go func() {
		defer close(marks)
		marks <- mark{err: s.writeRecords(pipe, marks)}
	}()
	err := s.syncRecords(pipe, marks)
	go func() { // the writing half ends only once this handler has returned
		for m := range marks {
			if m.done {
				m.file.Close()
			}
		}
	}()
	if ctx.Err() == nil {
		s.Log.Debug("a writer's stream ended", "error", err)
	}
	return err
}

func (s *Store) greet(pipe *appendPipe) error {
	hello, err := pipe.Recv()
	if err != nil {
		return err
	}
	if err := s.accept(hello.Store); err != nil {
		return err
	}
	if s.Usage().Full {
		return extent.ErrFull
	}
	return pipe.Send(&extent.Synced{})
}

func (s *Store) writeRecords(pipe *appendPipe, marks chan<- mark) error {
	var file *disk.Appender
	finish := func() {
		if file != nil {
			marks <- mark{file: file, done: true}
		}
	}
	defer finish()
	for {
		request, err := pipe.Recv()
		if err != nil {
			return err
		}
		if err := s.accept(request.Store); err != nil {
			return err
		}
		if file == nil || file.Extent() != request.At.Extent {
			if s.placed.dropped(request.At.Extent) {
				return fmt.Errorf("extent %d was dropped", request.At.Extent)
			}
			finish()
			if file, err = s.disk.Create(request.At.Extent); err != nil {
				return err
			}
		}
		if err := file.AppendBySync(request.At, request.Payload); err != nil {
			return err
		}
		s.tails.offer(s.recent.add(request.At, request.Payload, time.Now()))
		s.metrics.appended.Add(float64(request.At.Length))
		marks <- mark{file: file, end: request.At.End()}
	}
}

func (s *Store) syncRecords(pipe *appendPipe, marks <-chan mark) error {
	var synced uint32 // of the file being written
	for {
		var m mark
		select {
		case m = <-marks:
		case <-s.stopped:
			return errStopped
		}
		switch {
		case m.err != nil:
			return m.err
		case m.done:
			m.file.Close() // all that matters is synced
			synced = 0
		case m.end > synced:
			var err error
			if synced, err = s.sync(m.file); err != nil {
				return err
			}
			if err := pipe.Send(&extent.Synced{Extent: m.file.Extent(), End: synced}); err != nil {
				return err
			}
		}
	}
}

func (s *Store) sync(file *disk.Appender) (uint32, error) {
	start := time.Now()
	end, err := file.Sync()
	if err != nil {
		s.Log.Error("cannot sync an extent", "extent", file.Extent(), "error", err)
		return 0, err
	}
	s.metrics.syncSeconds.Observe(time.Since(start).Seconds())
	return end, nil
}
