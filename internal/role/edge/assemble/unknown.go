package assemble

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"driftwood.example/driftwood/internal/atproto/tid"
	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/cluster/segment"
)

// redactor is a segment.Redactor.
type redactor struct{ *Redacted }

func (r redactor) MayCover(key uint32) bool      { return r.hasKey(key) }
func (r redactor) Apply(ev *segment.Event) error { return r.apply(ev) }

// Redactor is for files that the state does not know, whose seqs may be another history's. So it covers an account's
// events at any seq, unless the account has been restored since, and the redaction is prior to the files or may be their own history's.
// Of such an account it covers what it first did, and the same commits under other seqs.
func (a *Assembler) Redactor(ctx context.Context, search *control.UnknownSearch) (segment.Redactor, error) {
	set := &Redacted{keys: map[uint32]uint64{}, through: map[string]model.Seq{}, revs: map[string]tid.TID{}}
	for set.upTo < search.Redactions {
		page, err := control.CallOrGiveUp(ctx, a.Control, control.ListRedactions, new(set.upTo))
		if err != nil {
			return nil, err
		} else if len(*page) == 0 {
			return nil, errors.New("the leader that answered has been replaced")
		}
		var prior []string
		for i := range *page {
			r := &(*page)[i]
			if r.Number > search.Prior && r.Revs == nil {
				r.Through = control.NoEnd
				continue
			}
			prior, r.Through = append(prior, r.DIDs...), cmp.Or(r.Ruled, r.Through)
			for j, rev := range r.Revs {
				set.revs[r.DIDs[j]] = max(set.revs[r.DIDs[j]], rev)
			}
		}
		set.add(*page)
		for dids := range slices.Chunk(prior, control.MaxPage) {
			accounts, err := control.CallOrGiveUp(ctx, a.Control, control.Accounts, &dids)
			if err != nil {
				return nil, err
			}
			for _, account := range *accounts {
				if account.TakenDown {
					set.through[account.DID] = control.NoEnd
				}
			}
		}
	}
	return redactor{set}, nil
}
