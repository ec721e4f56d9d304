package operator

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"driftwood.example/driftwood/internal/api/wire"
	"driftwood.example/driftwood/internal/cluster/model"
)

type listRulings struct{ clusterConnection }

func (c *listRulings) Run(ctx context.Context) error {
	var list wire.Questions
	if err := c.get(ctx, "/admin/cluster/rulings", nil, &list); err != nil {
		return err
	}
	var rows [][]string
	for _, q := range list.Questions {
		answer := "unanswered"
		if q.Rejected {
			answer = "rejected"
		}
		for _, r := range q.Rulings {
			rows = append(rows, row(q.Name, answer, r.Action, r.Subject))
		}
		for _, action := range slices.Sorted(maps.Keys(q.Counts)) {
			more := q.Counts[action] - model.Count(q.Rulings, func(r wire.Ruling) bool { return r.Action == action })
			if more > 0 {
				rows = append(rows, row(q.Name, answer, action, fmt.Sprintf("and %s more", count(more))))
			}
		}
	}
	const none = "this relay lacks no rulings of a moved relay, a copy or a trial"
	return c.show(list, table(rows, none, row("NAME", "ANSWER", "RULING", "SUBJECT"), slices.Clone)...)
}

// rulingsAnswer is what a yes and a no share.
type rulingsAnswer struct {
	clusterConnection
	confirmation
	Name string `arg:"" help:"As health or cluster rulings shows it."`
}

type acceptRulings struct{ rulingsAnswer }

func (*acceptRulings) Help() string {
	return "The rulings that `cluster rulings` lists under that name apply to this relay. A redaction among them cannot be undone."
}

func (c *acceptRulings) Run(ctx context.Context) error {
	return c.change(ctx, "/admin/cluster/accept-rulings", wire.Answer{Name: c.Name}, "accepted", "the rulings "+c.Name)
}

type rejectRulings struct{ rulingsAnswer }

func (*rejectRulings) Help() string {
	return "This relay goes on without the rulings that `cluster rulings` lists under that name, and serves what they would hide. " +
		"You can still accept them later."
}

func (c *rejectRulings) Run(ctx context.Context) error {
	return c.change(ctx, "/admin/cluster/reject-rulings", wire.Answer{Name: c.Name}, "rejected", "the rulings "+c.Name)
}
