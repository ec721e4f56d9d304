package consensus

import (
	"context"
	"errors"
	"slices"
	"strings"
	"sync"
	"time"

	"driftwood.example/driftwood/internal/cluster/consensus/core"
	"driftwood.example/driftwood/internal/cluster/consensus/parcel"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/cluster/rpc"
	"driftwood.example/driftwood/internal/system/wait"
)

const (
	// A parcel that nobody asks for outlasts a machine's restart, unless its room is needed.
	keptFor, keptWithoutRoomFor = 15 * time.Minute, 2 * snapshotPatience
	// pieceBytes is small beside a burst, which is timed from its first piece.
	pieceBytes = 64 << 10
)

// request asks for some bytes of a file, and later ones on its stream for more of that. With no name, it says that the parcel is no longer needed.
type request struct {
	For           model.NodeID
	Parcel        uint64
	Name          string
	Offset, Bytes int64
}

type piece struct {
	Data []byte `cbor:"-"`
}

func (p *piece) Attachments() []*[]byte { return []*[]byte{&p.Data} }

var (
	fileStream    = rpc.Stream[request, piece]{Name: "consensus.SnapshotFile", Lane: rpc.Bulk}
	errParcelGone = rpc.NewError("the snapshot's files are gone")
)

// outbox guards the parcels that a node has packed, one for each member. Its lock is taken before the node's restoring.
type outbox struct {
	sync.Mutex
	asked sync.Map // a parcel's folder to the last time
}

func (n *Node) pack(ctx context.Context, to Member) (*parcel.Manifest, error) {
	n.outbox.Lock()
	defer n.outbox.Unlock()
	n.restoring.RLock()
	defer n.restoring.RUnlock()
	n.outbox.asked.Delete(n.replica.Outgoing(to.ID).Dir)
	return n.replica.Pack(to.ID, func(index uint64) (core.Transfer, error) { return n.describe(ctx, to, index) })
}

// find returns the file that a request names.
func (n *Node) find(p parcel.Parcel, r *request) (parcel.File, error) {
	n.outbox.Lock()
	defer n.outbox.Unlock()
	if n.links.ctx.Err() != nil {
		return parcel.File{}, ErrStopped
	}
	manifest, err := p.Manifest()
	if err != nil {
		return parcel.File{}, err
	}
	if manifest != nil && manifest.ID == r.Parcel {
		i := slices.IndexFunc(manifest.Files, func(f parcel.File) bool { return f.Name == r.Name })
		if i >= 0 && (r.Offset > 0 || n.replica.machine.Check(p.Files(), r.Name) == nil) {
			return manifest.Files[i], nil
		}
		_ = p.Clear() // or it expires
	}
	return parcel.File{}, errParcelGone
}

func (n *Node) sendFile(ctx context.Context, pipe *rpc.Pipe[piece, request]) error {
	r, err := pipe.Recv()
	if err != nil {
		return err
	}
	p := n.replica.Outgoing(r.For)
	f, err := n.find(p, r)
	if err != nil {
		return err
	}
	file, err := p.FS.Open(p.Files().Path(f.Name))
	if err != nil {
		return errors.Join(errParcelGone, err)
	}
	defer file.Close()
	for ; err == nil; r, err = pipe.Recv() {
		n.outbox.asked.Store(p.Dir, time.Now())
		for offset, end := r.Offset, r.Offset+r.Bytes; offset < end; offset += pieceBytes {
			data := make([]byte, min(pieceBytes, end-offset))
			if read, err := file.ReadAt(data, offset); read < len(data) {
				return errors.Join(errParcelGone, err)
			}
			if err := pipe.Send(&piece{data}); err != nil {
				return err
			}
		}
	}
	return err
}

// expireParcels removes those that have been left behind, in either direction.
func (n *Node) expireParcels(ctx context.Context) {
	for wait.Sleep(ctx, snapshotPatience/4) {
		patience := keptFor
		if n.room() < 0 {
			patience = keptWithoutRoomFor
		}
		n.expireArrival(ctx, patience)
		folder := n.replica.machine.Folder()
		n.outbox.Lock()
		names, _ := folder.FS.List(folder.Dir) // or the next time
		for _, name := range names {
			if !strings.HasPrefix(name, outgoingPrefix) {
				continue
			}
			if asked, _ := n.outbox.asked.LoadOrStore(folder.Path(name), time.Now()); time.Since(asked.(time.Time)) > patience {
				_ = parcel.Parcel{Folder: folder.Sub(name)}.Clear()
			}
		}
		n.outbox.Unlock()
	}
	n.outbox.Lock() // so that the machine is no longer in use
	defer n.outbox.Unlock()
}
