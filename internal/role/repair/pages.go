package repair

import (
	"context"
	"errors"
	"time"

	"driftwood.example/driftwood/internal/outside/outbound"
	"driftwood.example/driftwood/internal/system/memory"
	"driftwood.example/driftwood/internal/system/places"
)

// A host can list what it likes, and keep its page in memory for as long as its stream is late or down.
// So what it lists beyond the accounts that it is known to have needs a place.
const (
	// These are the bytes of an account as it is listed, and of its entries while they are compared.
	listedBytes, entryBytes = 128, 1 << 10
	// freeEntries need no place, whatever the host.
	freeEntries = 16
	// pageGrace is how long a page is safe from others that wait for its memory.
	pageGrace = time.Minute
)

var errGaveWay = errors.New("the host's list gave way to others that waited for its memory")

// newPageRoom returns places that stand for bytes. Sweeps have their own, since learners are slow.
func newPageRoom() *places.Places { return places.New(int(memory.Shares().Sockets/8), pageGrace) }

// pass is one reading of a host's list. Its context ends early if a page must give way.
type pass struct {
	*host
	ctx    context.Context
	end    context.CancelCauseFunc
	room   *places.Places
	place  *places.Place // of the present page, or nil
	held   int
	failed *string // the cursor of the page that ended eachPage, if one did
	// routine is set if nothing but its turn has caused it.
	routine bool
}

func (h *host) newPass(room *places.Places) *pass {
	p := &pass{host: h, room: room}
	p.ctx, p.end = context.WithCancelCause(h.ctx)
	return p
}

func (p *pass) close() (gaveWay bool) {
	p.end(nil)
	return errors.Is(context.Cause(p.ctx), errGaveWay)
}

// freeEntries is how many entries the host may have in memory without a place.
func (h *host) freeEntries() int { return freeEntries + h.accounts() }

// pageCost is the memory of a page, less that of so many free entries. Visits take a part of it at a time.
func pageCost(repos []outbound.Repo, part, free int) int {
	cost := min(len(repos), part)*entryBytes - min(free, part)*entryBytes + (len(repos)-free)*listedBytes
	for _, repo := range repos {
		cost += 2 * max(0, len(repo.DID)+len(repo.Status.Reason)-listedBytes/2) // the leader's answer repeats them
	}
	return cost
}

// hold reports whether the page may stay in memory until leave. If not, the caller must drop it, and call await.
func (p *pass) hold(cost int) bool {
	if cost > p.held {
		p.leave()
		if p.place = p.room.TryTakeMany(cost, p.giveWay); p.place == nil {
			return false
		}
		p.held = cost
	}
	return true
}

// await takes a place for a page that is to be read again, and may have grown a little.
func (p *pass) await(cost int) (err error) {
	cost += cost / 8
	if p.place, err = p.room.TakeMany(p.ctx, cost, p.giveWay); err == nil {
		p.held = cost
	}
	return err
}

func (p *pass) giveWay() { p.end(errGaveWay) }

func (p *pass) leave() {
	if p.place != nil {
		p.place.Leave()
	}
	p.place, p.held = nil, 0
}
