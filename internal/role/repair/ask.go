package repair

import (
	"context"
	"errors"
	"net/http"
	"slices"
	"time"

	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/outside/outbound"
	"driftwood.example/driftwood/internal/role/repair/policy"
)

const callTimeout = 20 * time.Second

// inactiveErrors are the statuses that hosts report as errors.
var inactiveErrors = map[string]model.Status{
	"RepoNotFound":    model.Absent,
	"RepoDeactivated": {Inactive: true, Reason: "deactivated"},
	"RepoTakendown":   {Inactive: true, Reason: "takendown"},
	"RepoSuspended":   {Inactive: true, Reason: "suspended"},
}

var (
	// errNoHead comes with an answer that has only a status.
	errNoHead = errors.New("the host names no head for the account")
	// errNoAnswer comes with one that has nothing, though its zero status reads as active.
	errNoAnswer = errors.New("the host refuses every call about the account")
)

// call makes a small request within the limits of the host and the node.
func (h *host) call(ctx context.Context, try attempt, request func(context.Context) error) error {
	return h.calls.pass(ctx, try, func() error {
		return holding(ctx, h.callSlots, func() error {
			ctx, cancel := context.WithTimeout(ctx, callTimeout)
			defer cancel()
			return request(ctx)
		})
	})
}

// askAssuming gets an account's status and head. Any of the three methods is enough. Assumed gives the status if the host names only a head.
func (h *host) askAssuming(ctx context.Context, did string, assumed func(context.Context) (model.Status, error)) (policy.Answer, error) {
	repo, err := h.config.Outbound.RepoStatus(ctx, h.name, did)
	repo.Status = policy.Plain(repo.Status)
	if status, ok := inactiveErrors[outbound.Refusal(err).Name]; ok {
		return policy.Answer{Status: status}, nil
	}
	if repo.Status.Inactive || err != nil && !isRefused(err) && !errors.Is(err, outbound.ErrNoStatus) {
		return policy.Answer{Status: repo.Status}, err
	}
	statusKnown := err == nil
	rev, commit, err := h.config.Outbound.LatestCommit(ctx, h.name, did)
	status, inactive := inactiveErrors[outbound.Refusal(err).Name]
	switch {
	case inactive && !statusKnown:
		return policy.Answer{Status: status}, nil
	case err == nil && !statusKnown:
		if status, err := assumed(ctx); err != nil || status.Inactive {
			return policy.Answer{Status: status}, err
		}
		return policy.Answer{Rev: rev, Commit: commit}, nil
	case inactive || !isRefused(err):
		return policy.Answer{Status: repo.Status, Rev: max(rev, repo.Rev), Commit: commit}, err
	case repo.Rev != 0:
		return policy.Answer{Status: repo.Status, Rev: repo.Rev}, nil
	}
	switch listed, err := h.askList(ctx, did); {
	case listed.Rev != 0:
		return listed, nil
	case err != nil:
		return policy.Answer{Status: repo.Status}, err
	case statusKnown:
		return policy.Answer{Status: repo.Status}, errNoHead
	}
	return policy.Answer{Status: repo.Status}, errNoAnswer
}

// askList reads only the first page, since hosts that lack the other methods are small. A refusal is an empty answer.
func (h *host) askList(ctx context.Context, did string) (policy.Answer, error) {
	repos, _, err := h.config.Outbound.ListRepos(ctx, h.name, "")
	if i := slices.IndexFunc(repos, func(r outbound.Repo) bool { return r.DID == did }); i >= 0 {
		return answerOf(repos[i]), nil
	}
	if isRefused(err) {
		err = nil
	}
	return policy.Answer{}, err
}

func answerOf(repo outbound.Repo) policy.Answer {
	return policy.Answer{Status: policy.Plain(repo.Status), Rev: repo.Rev, Commit: repo.Commit}
}

// isRefused reports an answer that asking again will not change.
func isRefused(err error) bool {
	status := outbound.Refusal(err).Status
	return status == http.StatusNotImplemented || (status/100 == 4 && status != http.StatusTooManyRequests && status != http.StatusRequestTimeout)
}
