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
			m.storage.Pin(p.At.Location.Extent, -1)
			m.storage.Pin(to.ID, +1)
			p.At = move.To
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
	m.eachParkedRow(move.DID, move.Place, visit)
	if found == nil {
		m.eachStrandedRow(move.DID, move.Place, visit)
	}
	return found
}

// ToRepark returns up to limit of the parked commits in some extents, which are given in rising order.
func (q Queries) ToRepark(extents []model.ExtentID, limit int) (moves []Repark, err error) {
	if err := q.m.Flush(); err != nil {
		return nil, err
	}
	err = ledger.EachRow(q.m.DB.Reader, ledger.Parked.Key(), nil, func(key []byte, p *parkedCommit) bool {
		if _, found := slices.BinarySearch(extents, p.At.Location.Extent); found {
			moves = append(moves, Repark{DID: p.Claim.DID, Place: tid.TID(binary.BigEndian.Uint64(key[len(p.Claim.DID)+1:])), From: p.At})
		}
		return len(moves) < limit
	})
	return moves, err
}
