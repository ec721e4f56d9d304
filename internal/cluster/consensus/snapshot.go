package consensus

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"errors"
	"io"
	"slices"
	"sync"
	"time"

	"driftwood.example/driftwood/internal/cluster/consensus/core"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/cluster/rpc"
	"driftwood.example/driftwood/internal/system/wait"
)

const (
	chunkBytes = 256 << 10
	// snapshotPause follows a failure, so that attempts do not spin.
	snapshotPause = 500 * time.Millisecond
	// snapshotPatience is how long a transfer may make no progress.
	snapshotPatience = time.Minute
)

// chunk is a part of a snapshot. The first has only Head, and the last only End.
// The receiver replies to each of those two. A last that has a Head too stands for the snapshot that the receiver holds.
type chunk struct {
	Head *core.Transfer `cbor:",omitempty"`
	Data []byte         `cbor:",omitempty"`
	End  bool           `cbor:",omitempty"`
}

// receipt is a receiver's reply.
type receipt struct {
	// Held is a whole snapshot whose sender's term ended before it had arrived.
	Held *core.Position `cbor:",omitempty"`
}

var (
	snapshotStream = rpc.Stream[chunk, receipt]{Name: "consensus.Snapshot", Lane: rpc.Bulk}
	errUnwanted    = errors.New("the snapshot is of no use just now")
)

// snapshots is the state of the transfers that a node sends. They outlast its term, since what is committed is so for the next leader too.
type snapshots struct {
	sending map[model.NodeID]context.CancelFunc // only the loop touches it
	senders sync.WaitGroup
}

// wait ends every transfer.
func (s *snapshots) wait() {
	s.cancel()
	s.senders.Wait()
}

func (s *snapshots) cancel() {
	for _, cancel := range s.sending {
		cancel()
	}
}

// sendSnapshots starts transfers.
func (n *Node) sendSnapshots(members []Member) {
	s, term := &n.snapshots, n.Status().Term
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
				n.core.SnapshotSent(to.ID, err == nil && n.Status().Term == term)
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
	head, err := n.describe(ctx, to, index)
	if err != nil {
		return err
	}
	return n.streamSnapshot(ctx, &head, snapshot)
}

func (n *Node) describe(ctx context.Context, to Member, index uint64) (core.Transfer, error) {
	return ask(ctx, n, func() (core.Transfer, error) {
		if head, ok := n.core.Describe(to, index); ok {
			return head, nil
		}
		return core.Transfer{}, errUnwanted
	})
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
	reply, err := w.exchange(&chunk{Head: head})
	if err != nil {
		return err
	}
	if held := reply.Held; held != nil && held.Index <= head.Base.Index {
		if same, err := n.describe(ctx, head.To, held.Index); err == nil && same.Base.Position == *held {
			_, err = w.exchange(&chunk{Head: &same, End: true})
			return err
		}
	}
	n.log.Info("sending a snapshot", "to", head.To, "index", head.Base.Index)
	buffered := bufio.NewWriterSize(w, chunkBytes)
	if _, err := snapshot.WriteTo(buffered); err != nil {
		return err
	}
	if err := buffered.Flush(); err != nil {
		return err
	}
	_, err = w.exchange(&chunk{End: true})
	return err
}

type chunkWriter struct {
	pipe     *rpc.Pipe[chunk, receipt]
	patience *time.Timer
}

func (w chunkWriter) exchange(c *chunk) (*receipt, error) {
	sendErr := w.pipe.Send(c)
	reply, err := w.pipe.Recv()
	return reply, cmp.Or(err, sendErr)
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
