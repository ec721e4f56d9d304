package sequencer

import (
	"slices"

	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/sequencer/state"
)

// Only data from before Version7 needs this file. It has decisions in force of which no ruling was made, so those are restated.

// restateRulings returns a task that has work once in a term. A store that is awaited may have reversals.
func (o *leadership) restateRulings() task {
	done := false
	return func() error {
		summary := o.state.Summary()
		if done || len(summary.Awaited) > 0 {
			return nil
		}
		rest, err := o.state.Unruled()
		for i := range rest {
			if rest[i].AsOf != nil && summary.View.Reached(model.Version8) {
				rest[i].Jumped = jumpedBefore(summary.Jumps, *rest[i].AsOf)
			}
		}
		for len(rest) > 0 && err == nil {
			page := model.FirstRulings(rest)
			_, err = o.commit(o.ctx, &state.Command{Restate: page})
			rest = rest[len(page):]
		}
		done = err == nil
		return err
	}
}

func jumpedBefore(jumps []model.Jump, head model.Seq) (jumped []model.SeqRange) {
	for _, j := range jumps {
		if j.After < head {
			jumped = append(jumped, model.SeqRange{After: j.After, Last: j.Next - 1})
		}
	}
	return jumped
}

// showsUpgrade reports whether some later rulings are from a move to Version7 that has followed a state.
// Its disks are then old, though a rolling upgrade makes no jump that would show that.
func showsUpgrade(later []model.Ruling, s *state.Summary) bool {
	return slices.ContainsFunc(later, func(r model.Ruling) bool { return r.AsOf != nil && *r.AsOf >= s.Head })
}

// fitRestatement prepares one that a store offers. The state takes it only after a Setback, and old disks without
// an archive record none, since they look like a power cut. So one that shows them to be old goes as a plain ruling.
func fitRestatement(r *model.Ruling, s *state.Summary) {
	if r.AsOf != nil && s.Setback.After != s.Version7Head && followsOldDisks(r, s) {
		r.AsOf, r.Jumped = nil, nil
	}
}

// followsOldDisks reports a restatement by a state that went on from where this one stopped before its upgrade, and made
// it before this one started again. One that jumped over that point is an older disk's, and knew less.
func followsOldDisks(r *model.Ruling, s *state.Summary) bool {
	stopped := s.Version7Head
	inBetween := func(start model.Jump) bool {
		return start.After == stopped && stopped <= *r.AsOf && r.Stamp.Head < start.Next-1
	}
	partedEarlier := func(jumped model.SeqRange) bool { return jumped.After < stopped && stopped < jumped.Last }
	return slices.ContainsFunc(s.Jumps, inBetween) && !slices.ContainsFunc(r.Jumped, partedEarlier)
}
