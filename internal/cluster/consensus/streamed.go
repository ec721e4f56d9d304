package consensus

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"errors"
	"io"
	"slices"
	"time"

	"driftwood.example/driftwood/internal/cluster/consensus/core"
	"driftwood.example/driftwood/internal/cluster/rpc"
)

// A snapshot goes as one stream if its sender's disk has no room for a parcel. A stream cannot resume.

// chunk is a part of a stream. The first has only Head, and the last only End. The receiver replies to each of those two.
type chunk struct {
	Head *core.Transfer `cbor:",omitempty"`
	Data []byte         `cbor:",omitempty"`
	End  bool           `cbor:",omitempty"`
}

var snapshotStream = rpc.Stream[chunk, struct{}]{Name: "consensus.Snapshot", Lane: rpc.Bulk}

func (n *Node) streamSnapshot(ctx context.Context, to Member) error {
	n.restoring.RLock()
	defer n.restoring.RUnlock()
	snapshot, err := n.replica.machine.Snapshot()
	if err != nil {
		return err
	}
	defer snapshot.Close()
	head, err := n.describe(ctx, to, snapshot.Index())
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	w := chunkWriter{patience: time.AfterFunc(snapshotPatience, cancel), wanted: func() bool { return n.Status().Term == head.Term }}
	defer w.patience.Stop()
	if w.pipe, err = snapshotStream.Open(rpc.For(ctx, rpc.CatchUp), n.net, to.Addr); err != nil {
		return err
	}
	if err := w.exchange(&chunk{Head: &head}); err != nil {
		return err
	}
	n.log.Info("sending a snapshot", "to", to, "index", head.Base.Index)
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
	wanted   func() bool
}

func (w chunkWriter) exchange(c *chunk) error {
	sendErr := w.pipe.Send(c)
	_, err := w.pipe.Recv()
	return cmp.Or(err, sendErr)
}

func (w chunkWriter) Write(data []byte) (int, error) {
	if !w.wanted() {
		return 0, errUnwanted
	}
	for part := range slices.Chunk(data, chunkBytes) {
		if err := w.pipe.Send(&chunk{Data: bytes.Clone(part)}); err != nil {
			_, cause := w.pipe.Recv()
			return 0, errors.Join(err, cause)
		}
		w.patience.Reset(snapshotPatience)
	}
	return len(data), nil
}

func (n *Node) receiveStream(ctx context.Context, pipe *rpc.Pipe[struct{}, chunk]) error {
	first, err := pipe.Recv()
	if err != nil {
		return err
	}
	if first.Head == nil {
		return errUnwanted
	}
	return n.ifWanted(ctx, first.Head, func() error {
		if err := errors.Join(n.dropArrival(), pipe.Send(&struct{}{})); err != nil {
			return err
		}
		if err := n.noteRoom(n.saveStream(pipe)); err != nil {
			return errors.Join(err, n.replica.Inbox.Clear())
		}
		if err := n.offer(first.Head); err != nil {
			return err
		}
		return pipe.Send(&struct{}{})
	})
}

func (n *Node) saveStream(pipe *rpc.Pipe[struct{}, chunk]) error {
	r, w := io.Pipe()
	defer r.Close()
	defer context.AfterFunc(n.links.ctx, func() { w.CloseWithError(ErrStopped) })()
	go func() { w.CloseWithError(copyChunks(w, pipe)) }()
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
