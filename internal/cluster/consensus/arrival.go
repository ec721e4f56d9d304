package consensus

import (
	"cmp"
	"context"
	"errors"
	"io"
	"sync"
	"sync/atomic"
	"time"

	"driftwood.example/driftwood/internal/cluster/consensus/core"
	"driftwood.example/driftwood/internal/cluster/consensus/parcel"
	"driftwood.example/driftwood/internal/cluster/rpc"
	"driftwood.example/driftwood/internal/system/volume"
	"driftwood.example/driftwood/internal/system/wait"
)

const (
	// A source that no longer leads may be dead, or have lost the lead for its link. It gives way to the leader once
	// lapBytes take longer than Config.LapTime, and the time in which all that has arrived could be fetched again.
	lapBytes       = 16 << 20
	defaultLapTime = 2 * time.Second
	refetchRate    = parcel.TopRate / 4
	// A transfer rests once no leader has asked after it for wantedFor.
	wantedFor = 3 * time.Second
	// crampedFor outlasts the next attempt, and so ends only if none is made.
	crampedFor = 5 * time.Minute
)

// arrivals is the state of the transfers that a node receives.
type arrivals struct {
	lapTime time.Duration
	// The mutex guards what has arrived until the core has taken it. The core then wants no other until that is restored.
	sync.Mutex
	current  *arrival
	inquired time.Time
}

// arrival fetches a parcel's files.
type arrival struct {
	*parcel.Manifest
	source   atomic.Pointer[string] // its address
	lapBegan atomic.Pointer[time.Time]
	inquired atomic.Pointer[time.Time]
	bytes    atomic.Int64
	pace     parcel.Pace
	cancel   context.CancelFunc
	done     chan struct{}
	err      error // once it is done
}

func (n *Node) ifWanted(ctx context.Context, head *core.Transfer, receive func() error) error {
	if !n.arrivals.TryLock() {
		return errUnwanted
	}
	defer n.arrivals.Unlock()
	if wanted, err := ask(ctx, n, func() (bool, error) { return n.core.Wants(*head), nil }); !wanted {
		return errors.Join(errUnwanted, err)
	}
	n.arrivals.inquired = time.Now()
	return receive()
}

func (n *Node) answerInquiry(ctx context.Context, q *inquiry) (*progress, error) {
	answer := new(progress)
	return answer, n.ifWanted(ctx, &q.Head, func() error {
		a, err := n.arrivalFor(q)
		if a == nil {
			return err
		}
		select {
		case <-a.done:
		case <-time.After(snapshotPause / 2):
			if q.Head.From.ID == a.Source.ID || time.Since(*a.lapBegan.Load()) < n.arrivals.lapTime+time.Duration(a.bytes.Load()/refetchRate)*time.Second {
				*answer = progress{Base: a.Base, Source: a.Source.ID}
			}
			return nil
		}
		switch {
		case n.noteRoom(a.err) != nil:
			return errors.Join(a.err, n.dropArrival())
		case !a.Base.Same(q.Head.Base):
			*answer = progress{Base: a.Base, Source: a.Source.ID}
			return nil
		}
		n.endArrival()
		answer.Done = true
		return n.offer(&q.Head)
	})
}

// arrivalFor begins, resumes or goes on with an arrival. It is nil if there is none.
func (n *Node) arrivalFor(q *inquiry) (*arrival, error) {
	incoming := n.replica.Incoming()
	if q.Fetch != nil {
		if err := errors.Join(n.dropArrival(), incoming.Expect(q.Fetch)); err != nil {
			return nil, n.noteRoom(err)
		}
	}
	a := n.arrivals.current
	if a == nil {
		manifest, err := incoming.Manifest()
		if manifest == nil {
			return nil, err
		}
		ctx, cancel := context.WithCancel(n.links.ctx)
		a = &arrival{Manifest: manifest, cancel: cancel, done: make(chan struct{})}
		missing := incoming.Missing(manifest)
		a.source.Store(&manifest.Source.Addr)
		a.lapBegan.Store(new(time.Now()))
		a.inquired.Store(new(time.Now()))
		a.bytes.Store(parcel.Bytes(manifest.Files) - parcel.Bytes(missing))
		n.log.Info("fetching a snapshot", "from", manifest.Source, "index", manifest.Base.Index, "bytes", parcel.Bytes(missing), "of", parcel.Bytes(manifest.Files))
		go func() {
			defer close(a.done)
			for i := 0; i < len(missing) && a.err == nil; i++ {
				for time.Since(*a.inquired.Load()) > wantedFor && wait.Sleep(ctx, snapshotPause) {
					a.lapBegan.Store(new(time.Now()))
				}
				a.err = incoming.Save(missing[i], func(w io.Writer) error { return n.fetch(ctx, a, missing[i], w) })
			}
		}()
		n.arrivals.current = a
	}
	a.inquired.Store(new(time.Now()))
	if q.Source.ID == a.Source.ID && q.Source.Addr != "" {
		a.source.Store(&q.Source.Addr)
	}
	return a, nil
}

// fetch goes on where a connection has failed, for as long as the source may have the file.
func (n *Node) fetch(ctx context.Context, a *arrival, f parcel.File, w io.Writer) (writeErr error) {
	for r := (request{Name: f.Name}); r.Offset < f.Bytes; {
		err := n.askSource(ctx, a, r, f.Bytes, func(data []byte) error {
			_, writeErr = w.Write(data)
			r.Offset += int64(len(data))
			if a.bytes.Add(int64(len(data)))%lapBytes < int64(len(data)) {
				a.lapBegan.Store(new(time.Now()))
			}
			return writeErr
		})
		if writeErr != nil || errors.Is(err, errParcelGone) || r.Offset < f.Bytes && !wait.Sleep(ctx, snapshotPause) {
			return cmp.Or(writeErr, ctx.Err(), err)
		}
	}
	return nil
}

// askSource takes a file up to its end, a burst at a time.
func (n *Node) askSource(ctx context.Context, a *arrival, r request, end int64, take func([]byte) error) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	patience := time.AfterFunc(snapshotPatience, cancel)
	defer patience.Stop()
	pipe, err := fileStream.Open(rpc.For(ctx, rpc.CatchUp), n.net, *a.source.Load())
	for r.For, r.Parcel = n.core.Self.ID, a.ID; err == nil; {
		r.Bytes = min(a.pace.Burst(), end-r.Offset)
		asked, awaited := time.Now(), time.Duration(0)
		err = pipe.Send(&r)
		for got := int64(0); got < r.Bytes && err == nil; patience.Reset(snapshotPatience) {
			var next *piece
			if next, err = pipe.Recv(); err != nil {
				return err
			} else if got == 0 {
				awaited = time.Since(asked)
			}
			got, err = got+int64(len(next.Data)), take(next.Data)
		}
		wait.Sleep(ctx, a.pace.Rest(r.Bytes, awaited, time.Since(asked)-awaited))
		if r.Offset += r.Bytes; r.Offset == end {
			break
		}
	}
	return err
}

// endArrival tells the source that its files are no longer needed. If it does not hear that, they expire.
func (n *Node) endArrival() {
	if a := n.arrivals.current; a != nil {
		a.cancel()
		<-a.done
		n.arrivals.current = nil
		go func() { _ = n.askSource(n.links.ctx, a, request{}, 1, func([]byte) error { return errUnwanted }) }()
	}
}

func (n *Node) dropArrival() error {
	n.endArrival()
	return n.replica.ClearReceived()
}

func (n *Node) expireArrival(ctx context.Context, patience time.Duration) {
	if !n.arrivals.TryLock() {
		return
	}
	defer n.arrivals.Unlock()
	idle, _ := ask(ctx, n, func() (bool, error) { return !n.core.Installing(), nil })
	if idle && time.Since(n.arrivals.inquired) > patience {
		_ = n.dropArrival() // or the next time
	}
}

// stop lets no more begin.
func (all *arrivals) stop() {
	all.Lock()
	if all.current != nil {
		<-all.current.done
	}
}

// offer takes no context, since the log may need what has arrived whatever becomes of the call.
func (n *Node) offer(head *core.Transfer) error {
	taken, err := ask(context.Background(), n, func() (bool, error) {
		if !n.core.Wants(*head) {
			return false, errUnwanted // the next leader may have it installed
		}
		return n.core.Offer(*head), nil
	})
	if taken || err != nil {
		return err
	}
	return n.replica.ClearReceived()
}

// noteRoom passes on the outcome of saving or restoring a snapshot.
func (n *Node) noteRoom(err error) error {
	if volume.IsFull(err) {
		n.cramped.Store(new(time.Now()))
	} else if err == nil {
		n.cramped.Store(nil)
	}
	return err
}
