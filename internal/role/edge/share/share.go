// Package share has the edges of a zone take turns at compressing the live feed, so that each block is compressed once.
// An edge whose maker is late, or has other events in its block, makes its own.
package share

import (
	"context"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/cluster/rpc"
	"driftwood.example/driftwood/internal/role/edge/block"
	"driftwood.example/driftwood/internal/role/edge/render"
)

// worthACall is the size of a block that takes several times as long to compress as to ask for.
const worthACall = 24 << 10

var (
	compress     = rpc.Method[request, render.Compressed]{Name: "edge.Compress", Lane: rpc.Live}
	errNotAtHand = rpc.NewError("the edge does not have that block at hand")
)

// request names a block of the whole cover. Its seqs and redactions do not fix its messages: a block
// can show a later redaction too, and another release may write other JSON.
type request struct {
	Form        render.Form
	After, Last model.Seq
	Redactions  uint64
	SourceSum   uint32
}

func requestFor(source *block.Block, form render.Form) request {
	return request{form, source.After, source.Last, source.Redactions, source.Sum()}
}

// Lend answers the other edges. AtHand waits for the feed to pass after, and returns nil in place of any other I/O.
func Lend(net *rpc.Network, atHand func(ctx context.Context, form render.Form, after model.Seq) *block.Block) {
	compress.Handle(net, func(ctx context.Context, asked *request) (*render.Compressed, error) {
		b := atHand(ctx, asked.Form, asked.After)
		if b == nil || *asked != (request{asked.Form, b.After, b.Last, b.Redactions, b.SourceSum}) {
			return nil, errNotAtHand
		}
		return render.CompressedOf(b), nil
	})
}

// Borrower is safe for concurrent use.
type Borrower struct {
	Self     model.NodeID
	Net      *rpc.Network
	View     func() *model.View
	Leader   func() model.NodeID
	Patience time.Duration
	// Asked counts the calls by their outcome.
	Asked *prometheus.CounterVec

	mu   sync.Mutex
	rota rota
}

// Borrow returns the source in a form, or nil if this edge is to make it.
func (b *Borrower) Borrow(source *block.Block, form render.Form) *block.Block {
	if form.Compression == render.Uncompressed || source.Seen.IsZero() || len(source.Data) < worthACall || len(source.Cover) > 0 || !render.Portable(source) {
		return nil
	}
	b.mu.Lock()
	maker := b.rota.maker(b.View(), b.Self, b.Leader(), form, source.Last, time.Now())
	b.mu.Unlock()
	if maker.ID == b.Self {
		return nil
	}
	made, outcome := b.ask(maker.Addr, source, form)
	b.Asked.WithLabelValues(outcome).Inc()
	b.mu.Lock()
	defer b.mu.Unlock()
	if made == nil {
		b.rota.failed(turn{maker.ID, form}, time.Now())
	} else {
		b.rota.worked(turn{maker.ID, form})
	}
	return made
}

// ask does not end with the consumer that came first, since others wait for the block too.
func (b *Borrower) ask(addr string, source *block.Block, form render.Form) (made *block.Block, outcome string) {
	ctx, cancel := context.WithTimeout(context.Background(), b.Patience)
	defer cancel()
	messages, err := compress.Call(ctx, b.Net, addr, new(requestFor(source, form)))
	if err == nil {
		made, err = messages.Of(source)
	}
	switch {
	case err == nil:
		return made, "lent"
	case ctx.Err() != nil:
		return nil, "late"
	}
	return nil, "declined"
}
