package admin

import (
	"driftwood.example/driftwood/internal/api/web"
	"driftwood.example/driftwood/internal/api/wire"
	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
)

func (a *api) questions(c *web.Call) any {
	questions, err := a.Operator.Questions(c.Context())
	c.Check(err)
	return wire.Questions{Questions: wire.List(questions, func(q control.Question) wire.Question {
		rulings := wire.List(q.Rulings, func(r control.RuledSubject) wire.Ruling { return wire.Ruling(r) })
		return wire.Question{Name: q.Name.String(), Rejected: q.Rejected, Counts: q.Counts, Rulings: rulings}
	})}
}

// answer does not wait for the stores before the relay serves, since a restore from its backup would ask again.
func (a *api) answer(accept bool) func(*web.Call) any {
	return func(c *web.Call) any {
		name, valid := model.ParseBranchEnd(web.Body[wire.Answer](c).Name)
		c.Require(valid, "give a name that driftwood cluster rulings shows")
		reply, led := c.Control.LastReply()
		if c.OK() {
			c.Check(a.Operator.Answer(c.Context(), control.Answer{Name: name, Accept: accept}))
		}
		a.record(c, "the rulings "+name.String())
		if !accept || !led || reply.Starting != "" {
			return done
		}
		return wire.Done{Success: done.Success, Saving: saving(c)}
	}
}
