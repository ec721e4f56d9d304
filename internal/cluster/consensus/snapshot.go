package consensus

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"io"
	"slices"
	"sync"
	"time"

	"driftwood.example/driftwood/internal/cluster/consensus/core"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/cluster/rpc"
	"driftwood.example/driftwood/internal/system/volume"
	"driftwood.example/driftwood/internal/system/wait"
)

const (
	chunkBytes = 256 << 10
	// snapshotPause follows a failure, so that attempts do not spin.
	snapshotPause = 500 * time.Millisecond
	// snapshotPatience is how long a transfer may make no progress.
	snapshotPatience = time.Minute
	// crampedFor outlasts the next attempt, and so ends only if none is made.
	crampedFor = 5 * time.Minute
)

// chunk is a part of a snapshot. The first has only Head, and the last only End.
// The receiver replies to each of those two.
type chunk struct {
	Head *core.Transfer `cbor:",omitempty"`
	Data []byte         `cbor:",omitempty"`
	End  bool           `cbor:",omitempty"`
}

var (
	snapshotStream = rpc.Stream[chunk, struct{}]{Name: "consensus.Snapshot", Lane: rpc.Bulk}
	errUnwanted    = errors.New("the snapshot is of no use just now")
)

// snapshots is the state of a node's transfers.
type snapshots struct {
	// receiving guards the inbox until the core has taken the snapshot. The core then wants no other until that is restored.
	receiving sync.Mutex

	// Only the loop touches these.
	sending map[model.NodeID]context.CancelFunc
	term    uint64
	senders sync.WaitGroup
}

// wait ends every transfer, and lets no more begin.
func (s *snapshots) wait() {
	s.cancel()
	s.senders.Wait()
	s.receiving.Lock()
}

func (s *snapshots) cancel() {
	for _, cancel := range s.sending {
		cancel()
	}
}

// sendSnapshots starts transfers, and ends those of an earlier term.
func (n *Node) sendSnapshots(members []Member) {
	s := &n.snapshots
	if term := n.Status().Term; term != s.term {
		s.cancel()
		s.term = term
	}
	for _, to := range members {
		if s.sending[to.ID] != nil {
			continue // its end is reported to raft, which then asks again
		}
		ctx, cancel := context.WithCancel(context.Background())
		s.sending[to.ID] = cancel
		s.senders.Go(func() {
			defer cancel()
			err := n.sendSnapshot(ctx, to)
			if err != nil && ctx.Err() == nil {
				n.log.Warn("could not send a snapshot", "to", to, "error", err)
				wait.Sleep(ctx, snapshotPause)
			}
			n.events.Put(func() {
				delete(s.sending, to.ID)
				n.core.SnapshotSent(to.ID, err == nil)
			})
		})
	}
}

func (n *Node) sendSnapshot(ctx context.Context, to Member) error {
	n.restoring.RLock()
	defer n.restoring.RUnlock()
	snapshot, err := n.replica.machine.Snapshot()
	if err != nil {
		return err
	}
	defer snapshot.Close()
	index := snapshot.Index()
	head, err := ask(ctx, n, func() (core.Transfer, error) {
		if head, ok := n.core.Describe(to, index); ok {
			return head, nil
		}
		return core.Transfer{}, errUnwanted
	})
	if err != nil {
		return err
	}
	n.log.Info("sending a snapshot", "to", to, "index", index)
	return n.streamSnapshot(ctx, &head, snapshot)
}

func (n *Node) streamSnapshot(ctx context.Context, head *core.Transfer, snapshot io.WriterTo) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	w := chunkWriter{patience: time.AfterFunc(snapshotPatience, cancel)}
	defer w.patience.Stop()
	var err error
	if w.pipe, err = snapshotStream.Open(ctx, n.net, head.To.Addr); err != nil {
		return err
	}
	if err := w.exchange(&chunk{Head: head}); err != nil {
		return err
	}
	buffered := bufio.NewWriterSize(w, chunkBytes)
	if _, err := snapshot.WriteTo(buffered); err != nil {
		return err
	}
	if err := buffered.Flush(); err != nil {
		return err
	}
	return w.exchange(&chunk{End: true})
}

type chunkWriter struct {
	pipe     *rpc.Pipe[chunk, struct{}]
	patience *time.Timer
}

func (w chunkWriter) exchange(c *chunk) error {
	sendErr := w.pipe.Send(c)
	if _, err := w.pipe.Recv(); err != nil {
		return err
	}
	return sendErr
}

func (w chunkWriter) Write(data []byte) (int, error) {
	for part := range slices.Chunk(data, chunkBytes) {
		if err := w.pipe.Send(&chunk{Data: bytes.Clone(part)}); err != nil {
			_, cause := w.pipe.Recv()
			return 0, errors.Join(err, cause)
		}
		w.patience.Reset(snapshotPatience)
	}
	return len(data), nil
}

func (n *Node) receiveSnapshot(ctx context.Context, pipe *rpc.Pipe[struct{}, chunk]) error {
	first, err := pipe.Recv()
	if err != nil {
		return err
	}
	s := &n.snapshots
	if first.Head == nil || !s.receiving.TryLock() {
		return errUnwanted
	}
	defer s.receiving.Unlock()
	if wanted, err := ask(ctx, n, func() (bool, error) { return n.core.Wants(*first.Head), nil }); !wanted {
		return errors.Join(errUnwanted, err)
	}
	if err := n.noteRoom(n.saveSnapshot(ctx, pipe)); err != nil {
		return errors.Join(err, n.replica.Inbox.Clear())
	}
	// From here on the log may need the file, whatever becomes of the call.
	taken, err := ask(context.WithoutCancel(ctx), n, func() (bool, error) { return n.core.Offer(*first.Head), nil })
	if err == nil && !taken {
		err = n.replica.Inbox.Clear()
	}
	if err != nil {
		return err
	}
	return pipe.Send(&struct{}{})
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

func (n *Node) saveSnapshot(ctx context.Context, pipe *rpc.Pipe[struct{}, chunk]) error {
	if err := pipe.Send(&struct{}{}); err != nil {
		return err
	}
	r, w := io.Pipe()
	defer r.Close()
	go func() { w.CloseWithError(copyChunks(w, pipe)) }()
	go func() {
		select {
		case <-n.stopped:
			w.CloseWithError(ErrStopped)
		case <-ctx.Done():
		}
	}()
	return n.replica.Inbox.Save(r)
}

func copyChunks(w io.Writer, pipe *rpc.Pipe[struct{}, chunk]) error {
	for {
		c, err := pipe.Recv()
		if errors.Is(err, io.EOF) {
			return io.ErrUnexpectedEOF
		} else if err != nil || c.End {
			return err
		}
		if _, err := w.Write(c.Data); err != nil {
			return err
		}
	}
}
