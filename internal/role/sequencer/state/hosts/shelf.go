package hosts

import (
	"cmp"
	"slices"

	"driftwood.example/driftwood/internal/cluster/model"
)

// A host's reader stores no more frames that are set aside once it hears that they have reached either bound.
const shelfFrames, shelfKiB = 1 << 16, 256 << 10

// shelf sums up those frames.
type shelf struct{ Frames, KiB int64 }

// ShelfIsFull reports that they have reached a bound.
func (h *Row) ShelfIsFull() bool { return h.Shelf.Frames >= shelfFrames || h.Shelf.KiB >= shelfKiB }

// shelfBytes is rounded down, so that the reader is not told of every frame.
func (h *Row) shelfBytes() int64 {
	const stepKiB = 256
	return h.Shelf.KiB / stepKiB * stepKiB << 10
}

// CountShelved takes a frame that is put on the host's shelf, or with -1 taken off.
func (m *Machine) CountShelved(h *Row, kib uint16, delta int64) {
	was, bytes := h.ShelfIsFull(), h.shelfBytes()
	h.Shelf, m.dirty.settings[h] = shelf{h.Shelf.Frames + delta, h.Shelf.KiB + delta*int64(kib)}, true
	if h.ShelfIsFull() != was || h.shelfBytes() != bytes {
		m.changeHost(h)
	}
}

// SmallShelves are the smallest, as far as they take a quarter of all.
func (m *Machine) SmallShelves() map[model.HostID]bool {
	var shelving []*Row
	var total int64
	for _, h := range m.hosts {
		if h.Shelf.Frames > 0 {
			shelving, total = append(shelving, h), total+h.Shelf.KiB
		}
	}
	slices.SortFunc(shelving, func(a, b *Row) int { return cmp.Or(cmp.Compare(a.Shelf.KiB, b.Shelf.KiB), cmp.Compare(a.ID, b.ID)) })
	small, left := map[model.HostID]bool{}, total/4
	for _, h := range shelving {
		if left -= h.Shelf.KiB; left >= 0 {
			small[h.ID] = true
		}
	}
	return small
}
