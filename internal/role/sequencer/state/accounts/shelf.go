package accounts

import (
	"bytes"
	"cmp"
	"math"
	"slices"
	"time"

	"driftwood.example/driftwood/internal/cluster/codec"
	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/sequencer/kv"
	"driftwood.example/driftwood/internal/role/sequencer/state/hosts"
	"driftwood.example/driftwood/internal/role/sequencer/state/ledger"
	"driftwood.example/driftwood/internal/role/sequencer/state/storage"
)

// The frame of an event that is set aside lies on its host's shelf. Its row is among the account's parked ones, so that
// whatever moves or erases those finds it too. No rule judges it: it comes back only through ingest, which verifies it.
// The account needs no row of its own. This needs Version9.

func shelfPrefix(did string) []byte { return append(ledger.Parked.ByName(did), 2) }

func shelfSuffix(c *model.Claim) []byte {
	return append(ledger.Number(uint64(c.Host)), ledger.Number(uint64(c.HostSeq))...)
}

func (p *parkedCommit) isShelved() bool { return p.ShelvedUntil != 0 }

// eachShelved visits an account's frames at a host from a seq on.
func (m *Machine) eachShelved(h *hosts.Row, did string, from int64, visit func(*parkedCommit) bool) {
	if h != nil && h.Shelf.Frames > 0 {
		m.Check(scanShelf(m.Write.Reader, h.ID, did, from, visit))
	}
}

func scanShelf(r kv.Reader, host model.HostID, did string, from int64, visit func(*parkedCommit) bool) error {
	prefix := append(shelfPrefix(did), ledger.Number(uint64(host))...)
	return ledger.EachRow(r, prefix, ledger.Number(uint64(from)), func(_ []byte, p *parkedCommit) bool {
		p.suffix = shelfSuffix(&p.Claim)
		return visit(p)
	})
}

// isOnShelf is false for a claim that stands for several events.
func (m *Machine) isOnShelf(c *model.Claim) (found bool) {
	m.eachShelved(m.hosts.ByID(c.Host), c.DID, c.HostSeq, func(p *parkedCommit) bool {
		found = p.Claim.HostSeq == c.HostSeq && p.Claim.Epoch == c.Epoch
		return false
	})
	return found && c.Kind != 0 && (c.Kind != model.ClaimRefusal || c.Since == 0)
}

// shelveBatch takes the frames that follow those of a batch's claims. Their reader has kept to the shelf's bounds.
func (m *Machine) shelveBatch(b *model.Batch) {
	if len(b.Shelved) == 0 {
		return
	}
	at := storage.Spot{Location: b.Location}
	for i := range b.Claims {
		if b.Claims[i].Kind != model.ClaimRefusal {
			at.Index++
		}
	}
	for _, s := range b.Shelved {
		if at.KiB = s.KiB; m.hosts.Assigned(b.Node, s.Host, s.Assignment) != nil {
			m.putOnShelf(&model.Claim{DID: s.DID, Host: s.Host, Epoch: s.Epoch, HostSeq: s.Seq, Head: model.Head{Rev: s.Rev}}, at)
		}
		at.Index++
	}
}

// shelve keeps the frame of a claim if there is room. A #sync that ingest made of a commit would come back without its ops.
func (m *Machine) shelve(c *model.Claim, at storage.Spot) bool {
	whole := c.Kind != model.ClaimSync || at.Width <= 1
	return m.Reached(model.Version9) && whole && c.HostSeq > 0 && !m.hosts.ByID(c.Host).ShelfIsFull() && m.putOnShelf(c, at)
}

func (m *Machine) putOnShelf(c *model.Claim, at storage.Spot) bool {
	a, h := m.account(c.DID), m.hosts.ByID(c.Host)
	if a.Ban.TakenDown || m.storage.Row(at.Location.Extent) == nil { // an erasure may have looked already
		return false
	}
	// A frame that is read again replaces its row, and one of a stream that was reset replaces all from its seq on.
	m.eachShelved(h, c.DID, c.HostSeq, func(old *parkedCommit) bool {
		replaced := old.Claim.HostSeq == c.HostSeq || old.Claim.Epoch < c.Epoch
		if replaced {
			m.unshelve(old)
		}
		return replaced
	})
	until := (m.Totals.Now + model.ReplayWindow).Truncate(time.Hour) + time.Hour // one timer serves an hour's frames
	p := &parkedCommit{
		Claim: model.Claim{DID: c.DID, Host: c.Host, Epoch: c.Epoch, HostSeq: c.HostSeq, Head: model.Head{Rev: c.Head.Rev}},
		At:    at, ShelvedUntil: until, suffix: shelfSuffix(c),
	}
	m.Write.Visible.Set(p.key(), codec.Marshal(p))
	m.countShelved(p, +1)
	m.schedule(ledger.Shelved, a, until)
	return true
}

func (m *Machine) unshelve(p *parkedCommit) {
	m.Write.Visible.Delete(p.key())
	m.Write.Blind.Delete(ledger.Leads.ByHost(p.Claim.Host, p.Claim.DID))
	m.countShelved(p, -1)
}

func (m *Machine) countShelved(p *parkedCommit, delta int) {
	m.hosts.CountShelved(m.hosts.ByID(p.Claim.Host), p.At.KiB, int64(delta))
	m.pin(p, delta)
}

func (m *Machine) pin(p *parkedCommit, delta int) {
	if m.storage.Pin(p.At.Location.Extent, delta); p.isShelved() {
		m.storage.CountShelved(p.At.Location.Extent, delta)
	}
}

// clearShelves drops an account's frames at every host, as far as their time is up by a log time.
func (m *Machine) clearShelves(a open, by time.Duration) {
	m.eachCommitRow(shelfPrefix(a.did), 0, func(p *parkedCommit) bool {
		if p.ShelvedUntil <= by {
			m.unshelve(p)
		}
		return true
	})
}

func (m *Machine) eraseShelved(a open) { m.clearShelves(a, math.MaxInt64) }

// EraseShelf drops all frames that a host has sent, whatever accounts they name. It takes nil for an unknown host.
func (m *Machine) EraseShelf(h *hosts.Row) {
	if h == nil || h.Shelf.Frames == 0 {
		return
	}
	const seqSize = 8
	ofHost := append([]byte{2}, ledger.Number(uint64(h.ID))...)
	var dids []string
	m.Check(m.Write.Scan(ledger.Parked.Key(), nil, func(key, _ []byte) (bool, error) { // the keys suffice, and most rows are others'
		if did, found := bytes.CutSuffix(key[:len(key)-seqSize], ofHost); found && (len(dids) == 0 || dids[len(dids)-1] != string(did)) {
			dids = append(dids, string(did))
		}
		return true, nil
	}))
	for _, did := range dids {
		m.eachShelved(h, did, 0, func(p *parkedCommit) bool { m.unshelve(p); return true })
	}
}

func (m *Machine) expireShelved() {
	m.eachDue(ledger.Shelved, func(a open) { m.clearShelves(a, m.Totals.Now) })
}

// Unshelve drops the frames that an account's run has had and no longer has, unless its own row still wants them.
func (m *Machine) Unshelve(h *hosts.Row, was, now model.SetAside) {
	if was.Empty() || now.Has(was.From) && now.Has(was.Through) {
		return
	}
	m.eachShelved(h, was.DID, was.From, func(p *parkedCommit) bool {
		seq, u := p.Claim.HostSeq, m.account(was.DID).unreadAt(h.ID)
		if wanted := u.Shelved && u.At.Seq != 0 && seq >= u.At.Seq; was.Has(seq) && !now.Has(seq) && !wanted {
			m.unshelve(p)
		}
		return seq < was.Through && (!now.Has(seq) || !now.Has(was.Through))
	})
}

// shelvedRun is what the shelf has of an account from a seq on.
func (m *Machine) shelvedRun(h *hosts.Row, did string, from int64) (run model.SetAside) {
	m.eachShelved(h, did, from, func(p *parkedCommit) bool {
		if c := &p.Claim; c.Epoch >= h.Dropped {
			run.Extend(model.SetAside{DID: did, Epoch: c.Epoch, From: c.HostSeq, Through: c.HostSeq, Rev: c.Head.Rev, LastRev: c.Head.Rev, Refused: true, Shelved: true}, h.Dropped)
		}
		return true
	})
	return run
}

// Shelf answers control.Shelf.
func (q Queries) Shelf(r *control.ShelfRequest) (page control.ShelfPage, err error) {
	const pageFrames, leastOfRun = 8192, 16
	if err := q.m.Flush(); err != nil {
		return page, err
	}
	page.Through = math.MaxInt64
	for _, run := range r.Runs {
		left := max(pageFrames/len(r.Runs), leastOfRun)
		err := scanShelf(q.m.DB.Reader, r.Host, run.DID, run.From, func(p *parkedCommit) bool {
			c := &p.Claim
			if run.Has(c.HostSeq) {
				page.Frames = append(page.Frames, control.ShelvedFrame{Seq: c.HostSeq, Location: p.At.Location, Index: p.At.Index, KiB: p.At.KiB})
				if left--; left == 0 {
					page.Through = min(page.Through, c.HostSeq)
				}
			}
			return c.HostSeq <= min(run.Through, page.Through) && left > 0
		})
		if err != nil {
			return page, err
		}
	}
	page.Frames = slices.DeleteFunc(page.Frames, func(f control.ShelvedFrame) bool { return f.Seq > page.Through })
	slices.SortFunc(page.Frames, func(a, b control.ShelvedFrame) int { return cmp.Compare(a.Seq, b.Seq) })
	page.Stores = map[model.ExtentID][]model.NodeID{}
	q.m.Mu.RLock()
	defer q.m.Mu.RUnlock()
	for _, f := range page.Frames {
		if e := q.m.storage.Row(f.Location.Extent); e != nil {
			page.Stores[e.ID] = e.Holders()
		}
	}
	return page, nil
}
