package repair

import (
	"context"
	"errors"
	"slices"
	"time"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/repair/policy"
	"driftwood.example/driftwood/internal/system/wait"
)

const (
	// askedPause keeps within half of the requests that the reference host allows one address.
	askedPause    = 400 * time.Millisecond
	askedTogether = 25
)

var errUnlisted = errors.New("the host does not list its accounts")

// askEach stands in for a list, by asking about each account that we have at the host. It ends if a whole run of them gets no answer.
func (c *comparison) askEach() error {
	for request := (control.AccountsOfHost{Host: c.id, Limit: askedTogether}); ; {
		accounts, err := callSparingly(c.host, control.Hosted, &request)
		if err != nil {
			return err
		}
		answered, failure := c.askAbout(*accounts)
		if len(answered) == 0 && (errors.Is(failure, errNoAnswer) || errors.Is(failure, errNoHead)) {
			c.log.Debug("a host names no heads, so a lost commit shows only at the account's next one", "host", c.name)
			return nil
		}
		if len(answered) == 0 && failure != nil {
			return failure
		}
		if len(answered) > 0 && !c.believesAnswers(answered) {
			answered = nil
		}
		if !c.comparePage(&page{entries: answered}) || !c.persist(c.markDiffering) || len(*accounts) < request.Limit {
			return nil
		}
		request.After = (*accounts)[len(*accounts)-1].DID
	}
}

func (c *comparison) askAbout(accounts []model.Account) (answered []entry, failure error) {
	for _, a := range accounts {
		if a.Head.Rev == 0 || a.Mark != 0 || a.TakenDown || a.Held || a.HostStatus.Gone() || !wait.Sleep(c.ctx, askedPause) {
			continue
		}
		var answer policy.Answer
		err := c.call(c.ctx, firstTry, func(ctx context.Context) (err error) {
			answer, err = c.ask(ctx, a.DID)
			return err
		})
		if err != nil {
			failure = err
		} else {
			answered = append(answered, entry{answer, a})
		}
	}
	return answered, failure
}

// believesAnswers has the patience of an empty list with a host that has none of its accounts.
func (c *comparison) believesAnswers(answered []entry) (believed bool) {
	hasAny := len(c.ours) > 0 || slices.ContainsFunc(answered, func(e entry) bool { return e.listed.Status != model.Absent })
	c.locked(func() { believed = c.sweeps.Believes(!hasAny, time.Now()) })
	return believed
}
