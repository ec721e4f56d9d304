package repair

import (
	"cmp"
	"context"
	"errors"
	"hash/maphash"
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

// asking is how far the questions that stand in for a list have come.
type asking struct {
	request control.AccountsOfHost
	// heard says that the host has told of some account in this sweep, and unanswered counts the questions since its last answer.
	heard      bool
	unanswered int
	// failure is the last that a later sweep may not meet, and lapse one that too many in a row have met.
	failure, lapse error
}

// note takes the outcome of a question.
func (a *asking) note(err error) {
	if err == nil {
		a.heard, a.unanswered, a.failure = true, 0, nil
		return
	}
	if !errors.Is(err, errNoAnswer) { // of such a host, a lost commit shows only at the account's next one
		a.failure = err
	}
	if a.unanswered++; a.unanswered >= askedTogether {
		a.lapse = cmp.Or(a.lapse, a.failure)
	}
}

// outcome is why the sweep must be made again, or nil.
func (a *asking) outcome() error {
	if !a.heard {
		return a.failure
	}
	return a.lapse
}

// hopeless spares a host that answers nothing. Where any account works, the broken ones must not hide the rest.
func (a *asking) hopeless() bool { return !a.heard && a.unanswered >= askedTogether }

// askEach stands in for a list that has failed, by asking about each account that we have at the host. Between
// runs of them it tries the list again, and goes on with that if it can. It returns what eachPage would.
func (c *comparison) askEach() (whole bool, failure error) {
	for a := (&asking{request: control.AccountsOfHost{Host: c.id, Limit: askedTogether}, heard: len(c.ours) > 0}); ; {
		more, err := c.askNext(a)
		whole, failure = c.eachPage(*c.failed, c.comparePage)
		if failure != nil && more {
			continue
		}
		if errors.Is(failure, errUnlisted) { // then the answers are all that there is to know
			failure = cmp.Or(err, a.outcome())
		}
		return whole, failure
	}
}

// askNext asks about a run of accounts.
func (c *comparison) askNext(a *asking) (more bool, err error) {
	accounts, err := callSparingly(c.host, control.Hosted, &a.request)
	if err != nil || len(*accounts) == 0 {
		return false, err
	}
	a.request.After = (*accounts)[len(*accounts)-1].DID
	answered := c.askAbout(*accounts, a.note)
	if len(answered) > 0 && !c.believesAnswers(answered) {
		answered = nil
	}
	return c.comparePage(&page{entries: answered}) && c.persist(c.markDiffering) && len(*accounts) == a.request.Limit && !a.hopeless(), nil
}

func (c *comparison) askAbout(accounts []model.Account, note func(error)) (answered []entry) {
	for _, a := range accounts {
		_, listed := c.ours[maphash.String(c.seed, a.DID)]
		unknown := a.Head.Rev == 0 && a.Listed.Rev == 0
		if listed || unknown || a.TakenDown || a.Held || a.HostStatus == model.Deleted || !wait.Sleep(c.ctx, askedPause) {
			continue
		}
		var answer policy.Answer
		err := c.call(c.ctx, firstTry, func(ctx context.Context) (err error) {
			answer, err = c.ask(ctx, &a)
			if err == nil && answer == (policy.Answer{}) {
				err = errNoAnswer
			}
			return err
		})
		note(err)
		if err == nil {
			answered = append(answered, entry{answer, a})
		}
	}
	return answered
}

// believesAnswers has the patience of an empty list with a host that has none of its accounts.
func (c *comparison) believesAnswers(answered []entry) (believed bool) {
	hasAny := len(c.ours) > 0 || slices.ContainsFunc(answered, func(e entry) bool { return e.listed.Status != model.Absent })
	c.locked(func() { believed = c.sweeps.Believes(!hasAny, time.Now()) })
	return believed
}
