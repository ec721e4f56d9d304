package consensus

import (
	"context"
	"errors"
	"io"
	"sync"
	"sync/atomic"
	"time"

	"driftwood.example/driftwood/internal/cluster/consensus/core"
	"driftwood.example/driftwood/internal/cluster/rpc"
	"driftwood.example/driftwood/internal/system/volume"
)

const (
	// A former leader's transfer gives way to a later one's if it takes longer than Config.LapTime for lapBytes.
	// Its link may be why it lost the lead.
	lapBytes       = 16 << 20
	defaultLapTime = 2 * time.Second
	// heldFor is how long a snapshot waits for a leader to bear it out.
	heldFor = time.Minute
	// crampedFor outlasts the next attempt, and so ends only if none is made.
	crampedFor = 5 * time.Minute
)

// arrivals is the state of the transfers that a node receives.
type arrivals struct {
	lapTime time.Duration
	current atomic.Pointer[arrival]

	// The mutex guards the inbox until the core has taken the snapshot. The core then wants no other until that is restored.
	sync.Mutex
	held *core.Position // as in receipt
}

type arrival struct {
	term     uint64
	lapBegan atomic.Pointer[time.Time]
	cancel   context.CancelFunc
}

func (n *Node) receiveSnapshot(ctx context.Context, pipe *rpc.Pipe[receipt, chunk]) error {
	first, err := pipe.Recv()
	if err != nil {
		return err
	}
	head, all := first.Head, &n.arrivals
	if head == nil {
		return errUnwanted
	}
	if !all.TryLock() {
		if a := all.current.Load(); a != nil && a.term < head.Term && time.Since(*a.lapBegan.Load()) > all.lapTime {
			a.cancel()
		}
		return errUnwanted
	}
	defer all.Unlock()
	if wanted, err := ask(ctx, n, func() (bool, error) { return n.core.Wants(*head), nil }); !wanted {
		return errors.Join(errUnwanted, err)
	}
	held := all.held
	all.held = nil
	if head, err = n.saveSnapshot(ctx, pipe, head, held); n.noteRoom(err) != nil {
		return errors.Join(err, n.replica.Inbox.Clear())
	}
	if err := n.offerSnapshot(head); err != nil {
		return err
	}
	return pipe.Send(&receipt{})
}

// offerSnapshot takes no context, since the log may need the file whatever becomes of the call.
func (n *Node) offerSnapshot(head *core.Transfer) error {
	late := false
	taken, err := ask(context.Background(), n, func() (bool, error) {
		late = head.Term < n.core.Status().Term
		return n.core.Offer(*head), nil
	})
	switch all, held := &n.arrivals, &head.Base.Position; {
	case err != nil || taken:
		return err
	case late:
		all.held = held
		time.AfterFunc(heldFor, func() {
			if all.TryLock() {
				defer all.Unlock()
				if all.held == held {
					all.held, _ = nil, n.replica.Inbox.Clear() // the next start clears it too
				}
			}
		})
		return nil
	}
	return n.replica.Inbox.Clear()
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

// saveSnapshot returns the head of what the inbox then has.
func (n *Node) saveSnapshot(ctx context.Context, pipe *rpc.Pipe[receipt, chunk], head *core.Transfer, held *core.Position) (*core.Transfer, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	a := &arrival{term: head.Term, cancel: cancel}
	a.lapBegan.Store(new(time.Now()))
	n.arrivals.current.Store(a)
	defer n.arrivals.current.Store(nil)
	if err := pipe.Send(&receipt{Held: held}); err != nil {
		return nil, err
	}
	r, w := io.Pipe()
	defer r.Close()
	go func() { w.CloseWithError(a.copyChunks(w, pipe)) }()
	go func() {
		select {
		case <-n.stopped:
			w.CloseWithError(ErrStopped)
		case <-ctx.Done():
			w.CloseWithError(ctx.Err())
		}
	}()
	// An empty read waits for the first chunk, and Save would replace what is held.
	var same borneOut
	if _, err := r.Read(nil); errors.As(err, &same) && held != nil && same.head.Base.Position == *held {
		return same.head, nil
	}
	return head, n.replica.Inbox.Save(r)
}

// borneOut ends a stream whose sender has the held snapshot's entry in its log.
type borneOut struct{ head *core.Transfer }

func (borneOut) Error() string { return "the sender names a snapshot that is not held" }

func (a *arrival) copyChunks(w io.Writer, pipe *rpc.Pipe[receipt, chunk]) error {
	for lap := 0; ; {
		c, err := pipe.Recv()
		switch {
		case errors.Is(err, io.EOF):
			return io.ErrUnexpectedEOF
		case err == nil && c.Head != nil:
			return borneOut{c.Head}
		case err != nil || c.End:
			return err
		}
		if _, err := w.Write(c.Data); err != nil {
			return err
		}
		if lap += len(c.Data); lap >= lapBytes {
			lap = 0
			a.lapBegan.Store(new(time.Now()))
		}
	}
}
