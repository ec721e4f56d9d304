package repair

import (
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

// askEach stands in for a list that has failed, by asking about each account that we have at the host. Between
// runs of them it tries the list again, and goes on with that if it can. It returns what eachPage would.
func (c *comparison) askEach() (whole bool, failure error) {
	for request := (control.AccountsOfHost{Host: c.id, Limit: askedTogether}); ; {
		more, err := c.askNext(&request)
		whole, failure = c.eachPage(*c.failed, c.comparePage)
		if failure != nil && more {
			continue
		}
		if errors.Is(failure, errUnlisted) { // then the answers are all that there is to know
			failure = err
		}
		return whole, failure
	}
}

// askNext asks about a run of accounts. There are no more if none of them gets an answer.
func (c *comparison) askNext(request *control.AccountsOfHost) (more bool, err error) {
	accounts, err := callSparingly(c.host, control.Hosted, request)
	if err != nil || len(*accounts) == 0 {
		return false, err
	}
	request.After = (*accounts)[len(*accounts)-1].DID
	answered, failure := c.askAbout(*accounts)
	if len(answered) == 0 && (errors.Is(failure, errNoAnswer) || errors.Is(failure, errNoHead)) {
		c.log.Debug("a host names no heads, so a lost commit shows only at the account's next one", "host", c.name)
		return false, nil
	}
	if len(answered) == 0 && failure != nil {
		return false, failure
	}
	if len(answered) > 0 && !c.believesAnswers(answered) {
		answered = nil
	}
	return c.comparePage(&page{entries: answered}) && c.persist(c.markDiffering) && len(*accounts) == request.Limit, nil
}

func (c *comparison) askAbout(accounts []model.Account) (answered []entry, failure error) {
	for _, a := range accounts {
		_, listed := c.ours[maphash.String(c.seed, a.DID)]
		unknown := a.Head.Rev == 0 && a.Listed.Rev == 0
		if listed || unknown || a.Mark != 0 || a.TakenDown || a.Held || a.HostStatus == model.Deleted || !wait.Sleep(c.ctx, askedPause) {
			continue
		}
		// A head alone shows that an account is there, and not that its host has taken back its word.
		var assumed model.Status
		if a.HostStatus != model.Absent {
			assumed = a.HostStatus
		}
		var answer policy.Answer
		err := c.call(c.ctx, firstTry, func(ctx context.Context) (err error) {
			answer, err = c.askAssuming(ctx, a.DID, assumed)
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
