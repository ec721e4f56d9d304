package access

import (
	"cmp"
	"context"
	"errors"
	"net/netip"
	"sync/atomic"
	"time"

	"driftwood.example/driftwood/internal/cluster/model"
)

// Use is a kind of route.
type Use string

// The uses. Only a Feed counts as a connection.
const (
	Feed     Use = "feed"
	Backfill Use = "backfill"
	Query    Use = "query"
	// Follow is for a follower's key alone, and such a key is good for nothing else.
	Follow Use = "follow"
	// Static is what clients fetch without their key, so a private relay serves it too.
	Static Use = "static"
)

// Pass is one admitted request. It is safe for concurrent use.
type Pass struct {
	ID  uint64 // unique within one run of this node
	Use Use
	// Key is the name of its key, or "".
	Key       string
	Address   netip.Addr
	UserAgent string
	Since     time.Time

	gate     *Gate
	account  *account
	hash     string // of its key
	ctx      context.Context
	end      context.CancelCauseFunc
	bytes    atomic.Int64
	lapses   atomic.Pointer[func() bool]
	standing standing // under the gate's lock
	revived  int      // likewise: the reports since it has answered again
}

type passKey struct{}

// PassOf returns the pass whose context this is or comes from, or nil.
func PassOf(ctx context.Context) *Pass {
	p, _ := ctx.Value(passKey{}).(*Pass)
	return p
}

// Context ends with a *Refusal as its cause if the gate ends the pass.
func (p *Pass) Context() context.Context { return p.ctx }

// Refusal is why the gate has ended the pass, or nil.
func (p *Pass) Refusal() *Refusal {
	refusal, _ := errors.AsType[*Refusal](context.Cause(p.ctx))
	return refusal
}

// Bytes is how many have been charged to it.
func (p *Pass) Bytes() int64 { return p.bytes.Load() }

// Charge counts bytes that have been sent. A feed must keep to the pace that it returns.
func (p *Pass) Charge(cost model.Cost, bytes int) Pace {
	p.bytes.Add(int64(bytes))
	p.gate.metrics.used[cost].Add(float64(bytes))
	return p.account.charge(cost, int64(bytes), time.Now)
}

// Pace returns what Charge would.
func (p *Pass) Pace() Pace { return p.account.state().pace }

// Connections is how many its payer has at this node.
func (p *Pass) Connections() int64 { return p.account.connections.Load() }

// Reach is how far back a replay may begin, if that is limited.
func (p *Pass) Reach() (_ time.Duration, limited bool) {
	seconds := p.account.state().replay
	return time.Duration(seconds) * time.Second, seconds < endless
}

// CheckHistory returns nil while the payer has some of today's left.
func (p *Pass) CheckHistory() *Refusal {
	if s := p.account.state(); s.spent.History() >= s.history {
		return spentFor(s.day, "%s has had its plan's %d bytes of history", p.account.payer, s.history)
	}
	return nil
}

type sharersKey struct{}

// Shared returns a context for work that several want, and that the end of none of them stops. Its reads are charged to the first that can pay.
func Shared(sharers ...context.Context) context.Context {
	return context.WithValue(context.Background(), sharersKey{}, sharers)
}

// ChargeBucket comes before each read of the bucket, and charges it to the pass in ctx, if any. Beyond a quota it ends that pass.
// The error is then the context's, so that nobody who waits for the read takes it for a fault of the bucket.
func ChargeBucket(ctx context.Context) error {
	sharers, shared := ctx.Value(sharersKey{}).([]context.Context)
	if !shared {
		sharers = []context.Context{ctx}
	}
	for _, sharer := range sharers {
		if p := PassOf(sharer); p == nil || sharer.Err() == nil && p.chargeBucket() {
			return nil
		}
	}
	return cmp.Or(ctx.Err(), context.Canceled)
}

// The last of reserveParts of all strangers' reads is for those who have had less than one of its reserveShares, or than leastShare.
const reserveParts, reserveShares, leastShare = 5, 1000, 1000

// CheckBucket returns nil while the payer has some of today's reads left.
func (p *Pass) CheckBucket() *Refusal {
	s := p.account.state()
	if s.spent[model.BucketRequests] >= s.bucketRequests {
		return spentFor(s.day, "%s has had its plan's %d requests to the bucket", p.account.payer, s.bucketRequests)
	} else if p.Key != "" {
		return nil
	}
	all, total := p.gate.anonymous.state(), s.totalBucketRequests
	switch left, modest := total-all.spent[model.BucketRequests], max(total/reserveParts/reserveShares, leastShare); {
	case left <= 0:
		return spentFor(all.day, "consumers without a key have had their %d requests to the bucket", total)
	case left <= total/reserveParts && s.spent[model.BucketRequests] >= modest:
		return spentFor(s.day, "consumers without a key have few requests to the bucket left, and %s has had its %d", p.account.payer, modest)
	}
	return nil
}

func (p *Pass) chargeBucket() (paid bool) {
	if refusal := p.CheckBucket(); refusal != nil {
		p.end(refusal)
		return false
	}
	p.gate.metrics.used[model.BucketRequests].Inc()
	p.account.charge(model.BucketRequests, 1, time.Now)
	if p.Key == "" {
		p.gate.anonymous.charge(model.BucketRequests, 1, time.Now)
	}
	return true
}
