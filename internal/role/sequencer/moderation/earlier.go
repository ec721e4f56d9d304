package moderation

import (
	"slices"

	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/sequencer/leading"
	"driftwood.example/driftwood/internal/role/sequencer/state"
)

// Only data from before Version7 needs this file. It has decisions in force of which no ruling was made, so those are restated.

// RestateRulings returns a task that has work once in a term. A store that is awaited may have reversals.
func (l *Leader) RestateRulings() leading.Task {
	done := false
	return func() error {
		summary := l.State.Summary()
		if done || len(summary.Awaited) > 0 {
			return nil
		}
		rest, err := l.State.Unruled()
		for i := range rest {
			if rest[i].AsOf != nil {
				rest[i].Jumped = jumpedBefore(summary.Jumps, *rest[i].AsOf)
			}
		}
		for len(rest) > 0 && err == nil {
			page := model.FirstRulings(rest)
			_, err = l.Commit(l.Ctx, &state.Command{Restate: page})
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
