package accounts

import (
	"driftwood.example/driftwood/internal/sim/network/mst"
	"driftwood.example/driftwood/internal/sim/record"
)

// Answer fills a holding in, and reports whether this part has its account.
func (s *Store) Answer(h *record.Holding) bool {
	account, ok := s.snapshot(h.Host, h.Account)
	if !ok || s.Hosts[h.Host] == nil {
		return false
	}
	h.Records, h.Hindered = map[string]uint64{}, account.Export != nil
	held := map[mst.Key]bool{}
	for r := range account.Repo.Records() {
		if held[r.Key] = true; uint64(r.Rev) > h.Since {
			h.Records[r.Key.String()] = record.ShortCID(r.CID[:])
		}
	}
	if h.Since > 0 && !s.Plan.Unborn(h.Account) { // such an account began empty
		first := s.Fresh(h.Host, h.Account)
		for r := range first.Records() {
			if !held[r.Key] {
				h.Gone = append(h.Gone, r.Key.String())
			}
		}
	}
	return true
}
