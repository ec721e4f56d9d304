package extent

import (
	"fmt"
	"sync"

	"driftwood.example/driftwood/internal/cluster/model"
)

// Whole is a record's payload, from which a store cuts what each reader selects. It is safe for concurrent use.
type Whole struct {
	Payload model.Payload
	// Grown is set if many may read it. The proofs are then cut out once for all, and it is told the memory that this takes.
	Grown func(bytes int)

	once sync.Once
	lean model.Payload
}

// Narrow returns a selection of the record that is at an offset. The reader cannot check what it is not sent,
// so the store sums the very bytes that it cuts from, and the reader compares that location with the order record's.
func (w *Whole) Narrow(s model.Selection, id model.ExtentID, offset uint32) (model.Payload, model.Location, error) {
	var lean model.Payload
	if s.Detail == model.WithoutProofs && w.Grown != nil {
		w.once.Do(func() {
			w.lean, _ = w.Payload.Narrow(model.Selection{}.Lean()) // NarrowBy meets any error again
			w.Grown(cap(w.lean))
		})
		lean = w.lean
	}
	narrow, err := w.Payload.NarrowBy(lean, s)
	if err != nil {
		err = fmt.Errorf("extent %d at offset %d: %w", id, offset, err)
	}
	return narrow, model.Location{Extent: id, Offset: offset, Length: HeaderSize + uint32(len(w.Payload)), Checksum: Checksum(w.Payload)}, err
}

// Answer gives a request what it selects of the records from its offset on.
func Answer(request *ReadRequest, wholes []*Whole) (*ReadReply, error) {
	reply, offset := &ReadReply{Count: len(wholes)}, request.Offset
	for _, whole := range wholes {
		if request.IsAll() {
			reply.Payloads = append(reply.Payloads, whole.Payload)
			continue
		}
		narrow, at, err := whole.Narrow(request.Selection, request.Extent, offset)
		if err != nil {
			return nil, err
		}
		reply.Payloads, reply.Wholes, offset = append(reply.Payloads, narrow), append(reply.Wholes, at), at.End()
	}
	return reply, nil
}

// askedOf is what to ask of a store for a selection. To cut out proofs saves nothing within one node.
func (r *Reader) askedOf(store model.Node, s model.Selection) model.Selection {
	if s.Detail == model.WithoutProofs && (store.Addr == r.net.Addr() || !r.cluster.View().Reached(model.Version9)) {
		return s.Full()
	}
	return s
}
