package accounts

import (
	"encoding/binary"
	"slices"
	"time"

	"driftwood.example/driftwood/internal/atproto/tid"
	"driftwood.example/driftwood/internal/cluster/codec"
	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/sequencer/state/ledger"
	"driftwood.example/driftwood/internal/role/sequencer/state/storage"
)

// Repark says that a parked commit's bytes have been copied, so that the extent they were in can be erased.
type Repark struct {
	DID      string
	Place    tid.TID
	From, To storage.Spot
	// Seq is set for a frame on a shelf, whose Place is its host's id. It needs Version9.
	Seq int64 `cbor:",omitempty"`
}

// Repark moves those of the commits that are still where they were to one of the leader's extents, and seals that. It serves every version.
func (m *Machine) Repark(moves []Repark) error {
	if !slices.Contains(m.Totals.OrderExtents, moves[0].To.Location.Extent) {
		return control.ErrTaskOver
	}
	var used time.Duration // the commits get no more time than the newest of them had
	for _, move := range moves {
		to := m.storage.Extend(move.To.Location)
		if p := m.parkedAt(&move); p != nil && m.storage.Row(p.At.Location.Extent) != nil {
			used = max(used, m.storage.Row(p.At.Location.Extent).Used)
			m.pin(p, -1)
			p.At, to.Moved = move.To, to.Moved || p.isShelved()
			m.pin(p, +1)
			m.Write.Visible.Set(p.key(), codec.Marshal(p))
		}
		to.Used = used
	}
	return m.storage.SealOrder(&storage.Chunk{})
}

func (m *Machine) parkedAt(move *Repark) (found *parkedCommit) {
	visit := func(p *parkedCommit) bool {
		if p.place() == move.Place && p.At == move.From {
			found = p
		}
		return found == nil && p.place() == move.Place
	}
	if move.Seq != 0 {
		m.eachShelved(m.hosts.ByID(model.HostID(move.Place)), move.DID, move.Seq, func(p *parkedCommit) bool { visit(p); return false })
		return found
	}
	m.eachParkedRow(move.DID, move.Place, visit)
	if found == nil {
		m.eachStrandedRow(move.DID, move.Place, visit)
	}
	return found
}

// ToRepark returns up to limit of the parked commits in some extents, which are given in rising order.
func (q Queries) ToRepark(extents []model.ExtentID, limit int) ([]Repark, error) {
	return q.toMove(extents, limit, func(*parkedCommit) bool { return true })
}

// ToShelves is ToRepark for the frames that are set aside.
func (q Queries) ToShelves(extents []model.ExtentID, limit int) ([]Repark, error) {
	return q.toMove(extents, limit, (*parkedCommit).isShelved)
}

// ToSpare is ToShelves for the hosts with the smallest shelves, as far as those take a quarter of all.
func (q Queries) ToSpare(extents []model.ExtentID, limit int) ([]Repark, error) {
	q.m.Mu.RLock()
	small := q.m.hosts.SmallShelves()
	q.m.Mu.RUnlock()
	if len(small) == 0 {
		return nil, nil
	}
	return q.toMove(extents, limit, func(p *parkedCommit) bool { return p.isShelved() && small[p.Claim.Host] })
}

func (q Queries) toMove(extents []model.ExtentID, limit int, wanted func(*parkedCommit) bool) (moves []Repark, err error) {
	if err := q.m.Flush(); err != nil {
		return nil, err
	}
	err = ledger.EachRow(q.m.DB.Reader, ledger.Parked.Key(), nil, func(key []byte, p *parkedCommit) bool {
		if _, found := slices.BinarySearch(extents, p.At.Location.Extent); found && wanted(p) {
			moves = append(moves, Repark{DID: p.Claim.DID, Place: tid.TID(binary.BigEndian.Uint64(key[len(p.Claim.DID)+1:])), From: p.At})
			if p.isShelved() {
				moves[len(moves)-1].Seq = p.Claim.HostSeq
			}
		}
		return len(moves) < limit
	})
	return moves, err
}
